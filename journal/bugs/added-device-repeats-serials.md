# A sensor that `apply` had added repeated its serials after a restore

**Found by** a tester, a model.

**Cause:** `run` copied the boot counts only of the nodes that it had started with.
**Fix:** it copies every counter in the state folder.
**Cost:** none known.
**Test:** `RestoredState.UsesNoBootCountAgainOfADeviceThatWasAddedDuringTheRun`.
