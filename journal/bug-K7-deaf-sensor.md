# K7: a sensor listens on a channel on which it can't hear its parent

Found by the mesh tester, a model, on live processes: a flow was admitted for 75 s and its sensor was never told. With `clock_ppm = 1000`, 40 of 40 readings reached the disks and none was handed over, and the audit's `silent` broke in 5 plants of 18.

**Cause.** A device picks its channel by how few neighbours use it, without trying it. Its own frames and their acknowledgements go on the parent's channel, so all looks well. Grants and the beacons that correct its idea of the parent's clock go on its own. `Earshot` watched only nodes that carry commands.

**Not fixed yet.** `DeafSensor.IsToldItsStateWithinAMinute` and `DeadChannel.DoesNotLetASensorsClockDriftUntilItsReadingsAreLate` show it, and are expected to fail.
