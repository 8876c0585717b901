# `send` failed with an internal message if its flow was removed while it waited

A lead of a tester, a model.

**How it showed.** "flow 3 is not in the directory", and exit status 3.

**Cause.** It went on asking for the flow's status by number.

**Fix.** It looks at the list first, before the command and after it. Before, it names the flow, says that nothing was sent, and exits with 2.

**Test.** `test_send.py`, `test_a_flow_that_is_removed*`.
