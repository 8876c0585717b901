# Priority 2 is marked while priority 3 keeps the same relay

Partly fixed. Found in the figures of Marrowind's `unit-alarm`, and traced by a model.

**Cause.** Behind an appointment, lateness counts a tenth, since it mostly comes of fades. So shedding begins at 20% late, and the controller marks at 5%.

**Tried, and undone.** A second level took lateness in full, and stopped at the foot of the late messages' priority. It shed sound flows in the fades after a failover: of those in `crash-in-alarm`, 80% held from 5 s to 20 s, and 89% without it.
In one `alarm` of `works` 2, it took priority 3 from 0.995 to 0.914, and priority 2 from 0.966 to 0.960.

**On one path.** A line of six devices with 22 sensors of priority 2 and eight slow ones of priority 3 shows it on 3 seeds of 14: priority 2 keeps 0.67 to 0.84, and no flow of priority 3 is marked.
Without those eight, priority 2 has a mean of 0.89 on six seeds, and 0.87 with them. So the order is wrong, but shedding them would win little.
A marked flow's readings are soon spare, and from then on may cost priority 3 nothing. A cure must therefore act in the half second before the mark, when a fade looks the same.

**Fix, in part.** That second level is back, but it sheds only priority 3, and only at a relay that carries some of that, and 60 messages a second or more in all.

| on that line | seeds where priority 3 leads by 0.04 | priority 2 | priority 3 | `crash-in-alarm`, held from 5 s to 20 s |
|---|---|---|---|---|
| before | 13 of 40 | 0.905 | 0.904 | 90.5% |
| **lateness in full** | 4 of 30 | 0.937 | 0.904 | 88.2% |
| counted twice | 2 of 30 | 0.944 | 0.864 | 85.1% |
| four times | 5 of 30 | 0.907 | 0.820 | |
| a third of priority 3 goes for each loss, once 1% are lost | 4 of 40 | 0.916 | 0.688 | |

On 30 new seeds, with [forwarding by bounds](forwards-without-a-fitting-bound.md), the gain was smaller: 4 wrong against 7, priority 2 at 0.892 both ways, and priority 3 at 0.82 against 0.91. Marrowind-1000's shares in `alarm` and `unit-alarm` did not change (one seed).
I first let the level rise where no priority 3 passes, which only disturbed such plants.

**Left.** In the bad runs of the last row, flows of priority 2 had been refused or marked before, and their spare readings count for nothing. Some readings were late only at the hand-over, which no node sees. Priority 2 still gives way to priority 1 only at 20% late.

**Tests.** `Gate.WithAppointmentsShedsPriority3ForTheLatenessThatGetsAHigherOneMarked`, and `test_known_issue_priority_3_outlasts_priority_2_on_one_path`, which is expected to fail.

**On a narrow band,** a valve of priority 0 is marked in an overload of priority 3 too. That was not traced, and no fix was tried. In the case `priority-inversion` its share is under 0.99 on 2 seeds of 8 with two channels, and on none with three.
`ValveInALowerAlarmOnANarrowBand.test_known_issue*` in `tests/cases/test_known_seeds.py` pins the worse one, with 0.70, and is expected to fail.
