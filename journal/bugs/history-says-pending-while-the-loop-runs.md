# History said `pending` while the loop ran

Found by a tester, a model, in the swarm and then on real processes.

**How it showed.** A second controller without valves closed a sensor and opened it again, with its budget spent. For 9 s the loop's readings were `degraded` in history.

**Cause.** The controller in charge wrote its admission over such a controller's mark or `closed`, but not over its `pending`.

**Fix.** `LastWords::review` treats that `pending` like a mark.

**Cost.** One more row of status. As with a mark, the readings of the 0.4 s until that row are still `degraded`.

**Test.** `HistoryTest.NorDoesThePendingOfAKeeperWithoutValvesThatOpensTheFlowAgain`.
