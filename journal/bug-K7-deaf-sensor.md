# K7: a sensor listens on a channel on which it can't hear its parent (partly fixed)

Found by the mesh tester, a model, on live processes: a flow was admitted for 75 s and its sensor was never told. With `clock_ppm = 1000`, 40 of 40 readings reached the disks and none was handed over, and the audit's `silent` broke in 5 plants of 18.

**Cause.** A device picks its channel by how few neighbours use it, without trying it. Its own frames and their acknowledgements go on the parent's channel, so all looks well. Grants and the beacons that correct its idea of the parent's clock go on its own. `Earshot` watched only nodes that carry commands.

**Fix.** `EarCheck` watches each neighbour that takes a node's messages. If the node has never heard it on its present channel, it asks for beacons after 20 s. If it has, it asks once the clocks may have parted by 50 ms. Only an ask that was acknowledged counts.
If under a third are answered, the node moves to that neighbour's channel, where the acknowledgements have shown that it is heard. A node that hears its parent sends nothing new.

**Tried first.** Asking a faint neighbour (under 6 dB) every 20 s as well. That covers more, but it changes the air of every sound plant, and cost about 0.004 of the share with two radios.
Both `failover` tests were red with it. That was the draw: of twelve batches of five seeds, 3 failed with it, 4 on its parent, and 2 with the narrower rule that was kept. The narrower rule was chosen after that red run.
Before a rebase, the narrower rule failed seed 24 of the swarm (`stuck`: a flow was shed, in a crowd on three channels). After the rebase, which drew the trial anew, it passed, with three asks and no move. The failing run's asks were not counted.
After a later rebase, seed 13 of the case `late-gateway` had a share of 0.9855. Two flows had spent their budget on a marginal path of six hops, 35 s before the gateway came, and rightly waited for those misses to age.

**Cost.** The promised share of `marrowind-1000`'s `alarm`, on seeds 1 and 2. The last row also has later changes to controllers and gateways:

| | 8 radios | 2 radios |
|---|---|---|
| before | 0.9994, 0.9970 | 0.9983, 0.9993 |
| asking faint neighbours too | 0.9997, 0.9971 | 0.9936, 0.9962 |
| **kept** | 0.9988, 0.9994 | 0.9982, 0.9968 |

**Live.** In the script that found it, the longest wait for a grant is now 29 s. The script for the drift did not complete, so only the story shows that part mended.

**Left.**

- A channel that fades after the parent has been heard on it is checked only after 10 minutes at 40 ppm, and one lucky frame counts as being heard. `DeafenedSensor.KnownIssueIsNotToldItsStateWithinAMinute` shows it. The parent knows that its grants fail, and could say so in an acknowledgement.
- `silent` still broke in 3 live plants of 13 at 1,000 ppm, where a clock can be 60 ms out before the node has moved. A reading's `uncertainty` does not cover what a hop has charged for drift, so the controller probably still dates a miss to before the admission. No test shows that yet.
- A `wrong_grant` of a sensor that had never restarted was not traced. It had heard four grants and then no more, which fits either a new parent or the first item.

**Test.** `DeafSensor.IsToldItsStateWithinAMinute` and `DeadChannel.DoesNotLetASensorsClockDriftUntilItsReadingsAreLate` failed before the fix. `DeafenedSensor.IsToldItsStateOnceItsClockMayHaveDrifted` covers the longer patience.
