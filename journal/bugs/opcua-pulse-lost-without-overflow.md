# A busy OPC UA server lost pulses with no overflow bit

- **Found by** a tester, a model.
- **Showed as** 6 to 22 of 172 pulses missing, through pauses of 0.4 s.
- **Cause.** The reading that had the bit equalled the last one reported, so it was no news.
- **Fix.** The bit is news, whatever the item's filter.
- **Cost.** None.
- **Test.** `test_subscriptions.Subscriptions.test_what_the_server_leaves_out_or_cannot_type_is_said`.
