# Priority 2 is marked while priority 3 keeps the same relay

Open. Found in the figures of Marrowind's `unit-alarm`, and traced by a model.

**Cause.** Behind an appointment, lateness counts a tenth, since it mostly comes of fades. So shedding begins at 20% late, and the controller marks at 5%.

**Tried, and undone.** A second level took lateness in full, and stopped at the foot of the late messages' priority. It shed sound flows in the fades after a failover: of those in `crash-in-alarm`, 80% held from 5 s to 20 s, and 89% without it.
In one `alarm` of `works` 2, it took priority 3 from 0.995 to 0.914, and priority 2 from 0.966 to 0.960.

**On one path.** A line of six devices with 22 sensors of priority 2 and eight slow ones of priority 3 shows it on 3 seeds of 14: priority 2 keeps 0.67 to 0.84, and no flow of priority 3 is marked.
Without those eight, priority 2 has a mean of 0.89 on six seeds, and 0.87 with them. So the order is wrong, but shedding them would win little.
A marked flow's readings are soon spare, and from then on may cost priority 3 nothing. A cure must therefore act in the half second before the mark, when a fade looks the same.

**Test.** `test_known_issue_priority_3_outlasts_priority_2_on_one_path`, which is expected to fail.
