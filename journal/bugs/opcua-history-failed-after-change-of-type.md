# OPC UA's history failed after a change of a flow's type

- **Found by** a tester, a model.
- **Showed as** `BadInternalError` for the whole request, or `true` for a stored 1200.
- **Cause.** Old numbers were labelled with the present type.
- **Fix.** A value that the present type does not hold is given as a Double or a Boolean.
- **Cost.** None.
- **Test.** `test_subscriptions.Subscriptions.test_what_the_server_leaves_out_or_cannot_type_is_said`.
