# `history LOOP` left out a flow that had since left the loop

**Found by** the tools' tester, a model. After `apply` moved a loop to its spare transmitter, a query for the time before had none of the old one's rows, and exited with 0.

**Cause:** the lists noted a flow's loop only when the flow was removed.
**Fix:** they note each loop that a flow leaves. A loop's history has every flow that has been in it, and a loop that was renamed is found by both names.
**Cost:** one short row in the lists for each move. No date takes part, so the answer also has such a flow's rows from outside its time in the loop. Each row names its flow. Moves under 0.3.0 left no trace.
**Test:** `ChangingLoops.HistoryHasEveryFlowThatHasBeenInOne`.
