# A heavy marked sensor stays shed for minutes

Found by `SwarmTrials` in `tests/cases/test_known_seeds.py`, and traced by a model. At 1f756eb5, `punctual swarm --seed 1000063` failed as `stuck`: `sensor-13.up-20`, 60 bytes every 100 ms at priority 2, carried nothing from 104 s to the end at 156 s.

**Causes.** There are two.

1. The gateways had lost their disks, so the flow's budget was spent and it was given up for 200 s. So was a flow of priority 1 that filled their common hop to about 90%. A level skips no rank and takes a flow whole, so the first was shed. [Light sensors send again after 20 s](marked-sensor-stays-shed-on-a-nearly-full-hop.md), but this one takes 2.24% of a radio, and the limit is 2%. It then used none of the room that was left.
2. The hop was full because of the plan made after the outage. It allotted `sensor-6` two appointments at a full gateway, found no place for the second, and went on without it. That left 16 kbit/s for a load of 21. **This is open.** The planner does that to several links in most plans of this plant, so a cure changes every plan, and belongs with [the other causes of slow returns](../mesh-slow-returns.md).

**Fix, of the first.** `Source::lets_one_through`. A heavier sensor that is given up and has been shed for 20 s stays `shed`, but sends as much as a light one may: readings at least 90 ms apart, and at most 2% of a radio. They go last. It sends none while flows that are not given up are shed too. A run in which no sensor gets into that state is unchanged.

The seed's run is the same until 124 s. From then on 12 of the flow's readings arrive, of 160 that are sent and 320 that are taken, with one gap of 16 s. That is all the room there is: the flow of priority 1 still delivers 242 readings in the last 12 s.

**Tried.** One reading a second delivered 8. It also made the cause change between `shed` and `budget_spent`, because a spare reading ends a verdict that is 2.5 s old, and a shed flow repeats its verdict only every 5 s. So a flow that trickles has its usual heartbeats.
Giving these readings the flow's own rank was not tried. It would let a flow that is given up push an admitted one into excess.

**Cost.** Readings that a full hop drops have taken air on the hops before it. They count in that hop's load, so it is slower to forget the flows that it has shed. The scoreboard's four `small` rows of draw 24 are unchanged, with a mean share of 0.981 and 0.935 on `skid`.

**Left.** The flow carries nothing for 20 s, and after that only what the hop has room for, which may be nothing.

**Tests.** `GivenUpSensor.TricklesAfterAWhileIfItIsHeavy` and `GivenUpSensor.KeepsSayingThatItIsShedWhileItTrickles` fail without the fix. `GivenUpSensor.StaysShedWhileFlowsThatAreNotGivenUpAre` holds its limit.
