# A deadline from another controller stopped a valve

Found by the library's tester, a model.

**How it showed.** A standby proposed 2 ms for a valve that was admitted at 200 ms. The primary said that the old pair stood, and 0 of 76 commands were confirmed.

**Cause.** A proposer checked only flows that it had admitted itself, and gateways cut each command's life to the deadline in force.

**Fix.** A proposer checks a valve that another controller has admitted against that controller's bound, by the same function as `apply`. One that has only just connected has heard no claims,
so a proposal that tightens a valve waits until it has listened for 250 ms. An observer does not check, since `apply` does so itself, and has to be able to go back to a tighter pair.
Letting gateways give the old life was rejected: a valve with the new deadline works a command's age out from it, and could then carry one out again after a restart.

**Cost.** Only the controller in charge can raise the q of an admitted valve.

**Test.** `CommandedValve.*`.
