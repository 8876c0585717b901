# A commander that had seen a backup run put all the real plant's history in doubt

**Found by** a tester, a model. [Keeping marks in the client's folder](restarted-client-is-no-witness.md) caused it.

**Cause:** copied stores take new ids, and an unknown id passed for a lost store of any age.
**Fix:** a store that was seen while this disk was off took only that time's rows away.
**Cost:** history still warns of the drill's own time, and budgets are spent. The client was given readings then that no disk has, as after a rollback. If it returns only after a further restart, the warning again covers all history.
**Tests:** `AfterCopiesHaveRun.*`. The drill's is an expected failure, for both the warning and the budgets.

## Why the rest is open

A plant that moves to copies of its folders, runs there and is then put back on its old machines has really lost rows and checkpoints. The disks and the client's folder then hold the same as after a drill.

| option, none of them built | why not |
|---|---|
| A sound disk ignores the marks of stores that it does not know | That rollback would lose confirmed rows and refill budgets in silence |
| Warn, but leave the budgets | After that rollback, the controller would overdraw its windows |
| Keep marks by the gateways' addresses | This drill uses the real addresses, and a plant that moves may get others |
| The operator starts the copy as a drill, and its gateways give out no marks | This would work. It needs a new option, and a drill without it would still warn |
