# A refusal recommended an option that does not exist

Found by the tester of the check from outside, a model.

**How it showed.** A reader that ran `apply` was told to use `credential --change`.

**Cause.** Limited and command-only credentials had been begun in the gateways, and no release could issue one.

**Fix.** The message names `--command`, and the unreachable code is deleted with its tests. Nothing stored had such a credential.

**Cost.** None.

**Test.** `Provisioning.AdvisesAReaderOfAnOptionThatExists`.
