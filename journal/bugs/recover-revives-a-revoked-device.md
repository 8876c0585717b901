# `provision --recover` gave a revoked device its key back

- **Found by** a tester, a model.
- **Showed as** 39 readings in 10 s under a key that a controller had revoked.
- **Cause.** Only `restore` read the lists that had last been seen in force.
- **Fix.** A recovery catches up with them too.
- **Cost.** None.
- **Test.** `RestoredState.ThatRecoversKeepsADeviceOutThatAControllerHasRevoked`.
