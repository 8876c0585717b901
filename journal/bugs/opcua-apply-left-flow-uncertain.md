# After `apply`, OPC UA called an admitted flow pending

- **Found by** a tester, a model.
- **Showed as** a sensor that stayed `Uncertain`, and a written valve with no value, once their units were filled in.
- **Cause.** The flow got a new tag without its status, and the writer kept the old tag. Properties notified nobody.
- **Fix.** The new tag takes the status over, a valve's position finds its tag by name, and properties are published.
- **Cost.** None.
- **Test.** `test_subscriptions.Subscriptions.test_a_flow_keeps_its_state_when_its_units_are_filled_in`.
