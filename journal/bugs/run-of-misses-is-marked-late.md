# A heavy loss that is mostly one run was marked late

**Found by** a model that read the records of [the check from outside](../check-after-the-fixes.md).

**Shows:** nine sensors at 20 Hz lost 27 to 65% over 2 s, during faults of gateways, and were marked 2.2 to 6.3 s after their first miss. No rule of the audit broke.

**Cause:** `MissTest` counted only the start of one run, so that a failover marks no sound path, and `Flow` restarted it while gateways failed over. The later losses alone had to fail it. On the bench, a run of 11 and then one loss in eight was not marked in 10 s.

**Fix:** the rest of a run counts once another miss follows it, before the score is back at zero. A sensor's test is not restarted in a failover. One run alone still marks nothing.

**Tried and undone, for valves.** At first their test went on too. In `root-blinks` a valve loses two commands with its gateway, and now and then a third about 1.8 s later, probably as the plan switches back. At q = 0.99 that fails the test, so 8 of 60 seeds had a mark of 3 s on a path that was sound again. A command's miss is known only after D + 1 s, so those marks came 2 to 3 s after the first miss, and gained nothing.
A valve's test therefore went on resting in a failover. The lost third command is not mended.

**Fix for valves.** `PathTest` keeps two scores. Misses in a failover count in one of them, until 2 s after the first. A heavy loss is so marked in time, and the third command of `root-blinks`, which is known too late for that, marks nothing. The test no longer restarts, so a failover does not wipe out earlier misses. `Marks.AValveThatGoesOnMissingAfterAGatewaysLossIsMarkedWithinTwoSeconds` shows it.

**Not chosen:** Page's test as it is. After a run of 40, its score needs 270 messages to fall, and any one miss in those would mark the flow.

| `plants/pilot`, five seeds | before | after |
|---|---|---|
| `herd`: of the dead gateway's 85 flows, admitted 5 s later | 82 | 79 |
| of its 65 with another feasible path | 65 | 65 |
| `crash-in-alarm`: of 127 | 127 | 127 |

**Tests:** `OneLongRunAndALightLoss` shows the mark itself, with and without a failover. `Status.OnlyTheMissesOfAFailoverItselfAreKeptFromTheTest` asserted the excuse, so a test of the mark replaced it, which another model checked.
