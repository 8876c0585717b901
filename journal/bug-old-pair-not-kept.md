# A deadline from another controller stopped a valve

Found by the library's tester, a model.

**How it showed.** A standby proposed 2 ms for a valve that was admitted at 200 ms. The primary said that the old pair stood, and 0 of 76 commands were confirmed.

**Cause.** A proposer checked only flows that it had admitted itself, and gateways cut each command's life to the deadline in force.

**Still open.** The plan is for a proposer to check a valve that another controller commands against that controller's bound, as `apply` does. It was drafted, and never built.
Letting gateways give the old life was rejected: a valve with the new deadline works a command's age out from it, and could then carry one out again after a restart.

**Test.** `CommandedValve.KnownIssue*`.
