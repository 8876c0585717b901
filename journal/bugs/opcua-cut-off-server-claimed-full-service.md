# A cut-off OPC UA server claimed full service

- **Found by** a tester, a model.
- **Showed as** a ServiceLevel of 255, 15 s after the last gateway had gone.
- **Cause.** asyncua's constant was left in place.
- **Fix.** The level follows the share of areas that have a working gateway.
- **Cost.** None.
- **Test.** `test_subscriptions.Subscriptions.test_a_server_without_gateways_says_that_it_has_no_data`.
