# A marked sensor stays shed on a hop that is nearly full

Found by `SwarmTrials` in `tests/cases/test_known_seeds.py`, and traced by a model. At 83ebc559, `punctual swarm --seed 52000` failed as `stuck`: `actuator-5.up-5`, 4 bytes every 50 ms at priority 2, carried nothing from 88 s to the end at 132 s. Flows of priority 3 passed the same hop.

**Cause.** A gateway's outage at 26 s spent the flow's budget. It was given up until those misses aged, 100 s later, and so ranked last. The plan of 80 s filled its hop to about 84% without it, and a burst at 88 s shed its rank.
A level rises only if the load, with the rank's own, stays under 85% for a second. That never happened, though the hop had idle room. Other flows that are given up get their rank back with their next trial, but one without budget has no trial. Nor could this one earn its return, since it sent nothing.

**Fix.** `Source::rank_for_shedding`. A sensor that is given up, takes at most 2% of a radio and has been shed for 20 s sends again, unless flows that are not given up are shed too. Its readings keep their rank, and so go last. Light sensors with readings at least 90 ms apart had a like exemption already.

The seed's run is the same until 108 s. From 110 s, 397 of the flow's 424 readings are on time, and it has its own rank again by 127 s.

**Cost.** Such readings take air and queue room on a nearly full hop. In this seed the promised share of priority 1 goes from 0.7133 to 0.7128, and that of priority 2 from 0.2631 to 0.2785. The other two are unchanged, and so are the reports of the twelve other seeds of `SwarmTrials`.
The 20 s is the length of the alarms by which [shedding](../mesh-shedding.md) was tuned. No other value was tried.

**Left.** The flow still carries nothing for those 20 s. Any stays shed on a hop that sheds flows which are not given up. A heavier one [sends only some readings](heavy-marked-sensor-stays-shed.md).

**Tests.** `GivenUpSensor.IsNotShedForEverIfItIsLight` fails without the fix. `GivenUpSensor.StaysShedWhileFlowsThatAreNotGivenUpAre` holds its limit.
