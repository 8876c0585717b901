# K7: a sensor listens on a channel on which it can't hear its parent

Found by the mesh tester, a model, on live processes: a flow was admitted for 75 s and its sensor was never told. With `clock_ppm = 1000`, 40 of 40 readings reached the disks and none was handed over, and the audit's `silent` broke in 5 plants of 18.

**Cause.** A device picks its channel by how few neighbours use it, without trying it. Its own frames and their acknowledgements go on the parent's channel, so all looks well. Grants and the beacons that correct its idea of the parent's clock go on its own. `Earshot` watched only nodes that carry commands.

**Fix.** `EarCheck` watches each neighbour that takes a node's messages. If the node has never heard it on its present channel, it asks for beacons after 20 s. If it has, it asks once the clocks may have parted by 10 ms. Only an ask that was acknowledged counts.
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

**Asking sooner.** Asking any neighbour that had not been heard for 30 s told a deafened sensor its state within a minute. On 860 devices it took 1,200 asks in the first 53 s, and control's share of the air rose from about 0.103 to 0.110.
Asking only faint ones took 650 asks, and gave 0.109. Neither was kept. The patience went from 50 ms of drift to 10 ms, since [messages now pay for drift](K12a-held-frames.md).

**The mark that came late.** With the check alone, `silent` still broke in 3 live plants of 13 at 1,000 ppm, where a clock can be 60 ms out before the node has moved. A reading's `uncertainty` did not cover what a hop had charged for drift,
so the controller dated a miss to before the admission. It now covers that, and a reading that looks late may have been sent until a gateway heard it.

**Live.** In the script that found it, the longest wait for a grant is now 29 s. `silent` broke in 0 of 14 plants and then in 0 of 19, and six plants of six handed over their last 40 readings.
The runs that failed to start were the script's doing: it draws 60 ports from 190 before it binds any. Seed 701 of `check_promises.py`, with a full disk and two radios, once broke `wrong_grant`, and in one new run kept every promise.

## The rest: grants in acknowledgements

The record tester's script, which restarts slow sensors on the pilot with two radios, still found a wait of 173 s. The same in the simulator gave 3 waits over 60 s in 6 runs of 400 s, the longest 130 s. Traces showed three causes:

- One lucky beacon counted as being heard, on a channel where 40 tries of a grant then failed.
- On a weak link the asks for beacons failed too, so the check took a minute.
- A grant's three tries fell within one fade, and a sensor with several weak parents had another way back at each repeat.

**Fix.** What a child always hears is the acknowledgement of its own frames. So a grant whose frame fails goes in the acknowledgements, addressed to that child, until the child has sent again or 6 s have passed (`UnheardGrants`).
It takes the objection's form, in bits that were padding. It never displaces an answer or a prospect that was asked for, nor the quarter of acknowledgements that carry the gateway's pulse.
In 8 such runs, with 3,700 changes of state, the longest wait was 9 s.

**What it exposed.** Two relays whose ways back pointed at each other passed one grant to and fro 418 times in 15 s. Three failed tries used to end that in time, and now nothing did. A relay no longer passes on the same grant twice within a second.

**Cost.** Control's share of the air on the regression test's 860 devices, whose limit is 0.11. One run has a deviation of 0.003.

| variant | seeds | control | promised share |
|---|---|---|---|
| before | 12 | 0.1054 | 0.978 |
| acknowledgements after three tries | 12 | 0.1072 | 0.980 |
| that, with no circling and [the fixes for valves](valve-marked-in-a-lower-alarm.md) | 12 | 0.1082 | 0.984 |
| that, and no asks for beacons after the first 20 s | 12 | 0.1072 | 0.981 |
| **kept:** acknowledgements after one try, unless the frame has several grants | 18 | 0.1052 | 0.982 |

The test's own seed was red on a build between the second and the third, which is why the others were tried. A grant that waits at a relay can come after a newer one that took another way. The sensor's report then has it corrected, some 4 s later.

**Test.** `DeafSensor.IsToldItsStateWithinAMinute`, `DeadChannel.DoesNotLetASensorsClockDriftUntilItsReadingsAreLate` and `Delivery.AReadingThatLooksLateAndOlderThanItsAdmissionIsAPromisedMiss` failed before the fixes.
`DeafenedSensor.MovesOnceItsClockMayHaveDrifted` covers the longer patience. `DeafenedSensor.IsToldItsStateByAcknowledgementsLongBeforeThat`, `BusyDeafenedSensor.*` and `GrantCarrier.*` cover the rest.
