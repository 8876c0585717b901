# A Double written to an integer valve ended OPC UA subscriptions

- **Found by** a tester, a model.
- **Showed as** another caller's values that stayed `Good` 8 s after their sensor had died.
- **Cause.** The caller's float was shown under the valve's type. It could not be encoded, which ended asyncua's publishing loop unlogged.
- **Fix.** A valve shows what its confirmed payload holds. An answer that can't be encoded becomes a fault of that request, and it is logged, as is any exception in asyncua.
- **Cost.** None.
- **Test.** `test_subscriptions.Subscriptions.test_a_double_for_an_integer_is_shown_as_that_integer`.
