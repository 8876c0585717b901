# A gateway that was cut off with a controller gave no warning if its peers had lost that controller earlier

**Found** by a tester, a model, in [the fix for carried commands](obeyed-commands-missing-from-history.md). History lacked 4 to 7 obeyed commands, and exited with 0.

**Cause.** A gateway compared the loss of its peer with when it had last heard the controller itself, 6 s earlier.

**Fix.** It goes by when any gateway last heard the controller, as its last pong said, and judges 2.5 s after that.

**Cost.** In that case the gateways' marks are written up to 2.5 s later.

**Test.** `CarriedCommand.IsWarnedOfIfItsGatewayIsCutOffLongAfterThePeersLostItsController`.
