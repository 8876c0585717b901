# A node with 30 ms flows stays on a longer way

**Found** by a model, in a trace of the swarm's seed 552 at 44b9634. A gateway came back, and a node beside it stayed behind a relay to the end. A third of its readings missed 30 ms.

**Cause.** A node moves only to its best rival, and only if that has just answered. The gateway had eight radios, and two in three questions failed. After three questions the node gave up for up to 12 s, though other radios had answered.
The trace shows answered questions and no move. That a radio with an older price then looked best is inferred from the code.

**Fix.** When its questions are spent, a node with readings of under a cycle takes the best rival that has answered, if that is a plain gain. Other nodes behave as before: they lose only price, and more moves in large plants were not measured.

**Test.** `Choice.AHurriedNodeTakesARivalThatHasAnsweredIfABetterOneDoesNot`. Seed 552 passes at 44b9634 with this change alone. But the change also draws it anew, and no rate was measured.
