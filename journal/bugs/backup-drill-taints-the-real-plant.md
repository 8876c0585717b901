# A commander that had seen a backup run put all the real plant's history in doubt

**Found by** a tester, a model. [Keeping marks in the client's folder](restarted-client-is-no-witness.md) caused it.

**Cause:** copied stores take new ids, and an unknown id passed for a lost store of any age.
**Fix:** a store that was seen while this disk was off took only that time's rows away.
**Cost:** history still warns of the drill's own time, and budgets are spent. The client was given readings then that no disk has, as after a rollback. If it returns only after a further restart, the warning again covers all history.
**Test:** `ClientsFolder.ThatHasSeenABackupRunPutsOnlyThatTimeInDoubt`.
