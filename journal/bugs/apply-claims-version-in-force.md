# `apply` said "in force" and had sent nothing

Found by the operator's tester, a model.

**How it showed.** With a second, different version 2 in the state folder, a revoked sensor's readings went on, and `apply` exited 0.

**Cause.** Equal versions were taken for equal lists, both before sending and when counting who had been told.

**Fix.** `apply` first catches up with the gateways, which puts other lists above their version. A gateway counts as told only if it has the same lists.

**Test.** `RunningPlant.GivesOtherListsAHigherVersionThanThatInForce`, `RunningPlant.LearnsAllThatABackupLacks*`, `test_lists.py`.
