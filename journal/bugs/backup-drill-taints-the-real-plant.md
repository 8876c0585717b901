# A commander that had seen a backup run put all the real plant's history in doubt

**Found by** a tester, a model. [Keeping marks in the client's folder](restarted-client-is-no-witness.md) caused it.

**Cause:** copied stores take new ids, and an unknown id passed for a lost store of any age.
**Fix:** a store that was seen while this disk was off took only that time's rows away.
A copy that the operator has marked with the file `drill` gives out no marks, so it costs the real plant nothing.
**Cost:** a copy that runs unmarked counts as the plant. History then warns of its time, and budgets are spent.
**Tests:** `AfterCopiesHaveRun.*` and `test_a_client_that_has_seen_a_drill_*`.

## Why it takes the operator's word

A plant that moves to copies of its folders, runs there and is then put back on its old machines has really lost rows and checkpoints. The disks and the client's folder then hold the same as after a drill.

| option, none of them built | why not |
|---|---|
| A sound disk ignores the marks of stores that it does not know | That rollback would lose confirmed rows and refill budgets in silence |
| Warn, but leave the budgets | After that rollback, the controller would overdraw its windows |
| Keep marks by the gateways' addresses | This drill uses the real addresses, and a plant that moves may get others |
| An option in place of the file | It would have to be given to each command, and at each restart |
