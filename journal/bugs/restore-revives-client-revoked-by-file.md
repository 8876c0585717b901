# A restore revived a client that was revoked in `revoked.txt`

- **Found by** a tester, a model.
- **Showed as** 3 confirmed commands of 3, after a killed run.
- **Cause.** Names were copied outside the state folder only at a run's start and orderly end.
- **Fix.** A run copies them every second with the boot counts, and every command that learns names from the gateways copies them too.
- **Cost.** A few small reads a second.
- **Test.** `RestoredState.KnowsANameThatWasRevokedInAGatewaysFolderDuringARunThatWasKilled`.
