# When to mark a flow, and when to readmit it

These are the rules of 0.1.0. [status-core.md](status-core.md) replaced those on misses, classes and readmission.

The promises fix the latest moment for a mark. Everything earlier is a choice between safety and promised share. Runs
are `punctual sim` with seed 1 unless a table says otherwise; the radio is simulated. The mesh changed between sections,
so the figures compare rules with each other and are not the product's. "Site N" is `tools/make_plant.py site --seed N`.
[bounds.md](bounds.md) goes on with the stated bound.

## Budgets: exact bounds, not rates

A window can be kept without any statistics if the controller always knows the most that could be missing. For a sensor
that is one reading for each `min_period` since the last one accounted for. For a valve it is the commands without a
receipt. So the rule is one deadline per flow, and a message only moves it later, which lets the timer heap hold stale,
early entries and do no work per message. In `full-alarm` on marrowind-1000, perf puts 3% of the simulator's time in the
controller: about 1 us for each reading, receipt or proof.

A valve left to the 2 s lease would lose all 20 misses of its budget in one outage at 100 ms, and then be out for 200 s
or more. Marking it after eight commands without a receipt leaves room for a second outage.

## The `silent` promise needs the times of lost readings

The mark is due before the third slice is over, and lost readings carry no times. It took five tries.

| estimate of when a lost reading was sent | result |
|---|---|
| spread evenly since the last news of any kind (2209c33) | `silent` in 8 of 100 swarm seeds. A heartbeat just before the loss moved the estimate up to a period late |
| spread from the last reading, with the pace checked against a proof's time | 1 of 100 swarm seeds, but 39 flows in Marrowind `quiet` and 158 in `alarm` with `mta`. The unit tests' proofs had exact times; real ones are rounded down at every hop. Three losses at 1 Hz came out less than a second apart, and fell in two slices |
| follow the flow's pace unless the news refutes it, and mark on a plain majority where it does | none in Marrowind `quiet`; 2 of 350 swarm seeds, where an alarm began inside the second or third slice |
| also assume the earliest third slice, and keep a miss under watch until the slice that clears it is over | 1 of 500 swarm seeds, and once live: two misses, then one on time, and then an alarm or send jitter put a miss in that same slice. The mark was due before that miss was sent |
| let two bad slices decide | see the next section |

Marking at the second miss in a row was first rejected on paper: at 1% independent loss it would cost 1.2% of the 1 Hz
flows in two minutes. Counted in a record of Marrowind `interference` it costs 5 of 2,161, because a flow that misses
twice has usually fallen silent and is marked anyway. In `alarm` it costs 15 of the 928 flows of priority 2, for about
2 s each. That is the price of an exact promise.

## From estimates to intervals

The first full set of figures broke `silent` on the overloaded herd plant (4 flows with `punctual`, 11 with `etx`), which
2,000 swarm seeds had not. A 1 Hz flow went to 2 Hz and lost its first fast readings, whose times were estimated from the
old pace. The repair (adb070f) was a second rule that distrusted the estimates. It marked any slow flow for "miss, on
time, miss", and made 67 marks in the alarms of Marrowind and sites 11 and 12.

Now nothing is estimated. Each message has the earliest and the latest time at which it can have been sent, and the flow
is marked if some history within those times makes the mark due. A late reading gives its own time, so that pattern
mostly passes. In the same three alarms the rule made 37 marks. Two misses running still mark a flow that may burst: its
alarm could begin, and be lost, after the mark is due. The tests of `Promises` pass 1,500 seeds a flow, with alarms of
other paces at any phase, and 15 runs of the herd plant with all three routers break nothing.

## A sender that is woken late

Four live runs of `marrowind-1000` on one overloaded machine broke `silent` for four or five flows. I had guessed that the controller was late with its marks. It was not.
One estimate had survived: a lost reading was taken to be on the flow's period if its neighbours were. A sensor that is woken 25 ms late sends it
within 980 ms of the next, so the two make one bad slice where the controller saw a bad one and a good one. The simulator's senders are never late, so no swarm seed could show it.
`Promises` now has such a sender, and the old rule fails about one of its seeds in 200.

| `marrowind-1000`, means of seeds 1 to 5 | `crash-in-alarm`: share, flows held | `herd` |
|---|---|---|
| before | 0.978, 909 | 0.813, 876 |
| no inference from the pace at all | 0.974, 882 | 0.810, 864 |
| and lost readings need not be `min_period` apart | 0.974, 882 | 0.810, 864 |
| that, but two readings on time at a steady flow's pace still begin a slice each (kept) | 0.977, 904 | 0.819, 879 |

The last is safe because a slice that holds both is a good one. A flag in each reading for "my last gaps were even" would restore the rest, for a change of two formats. It was not built.
The same four live runs, with hosts 61 to 74 ms late, then broke only `bad_record`.

## Misses that a mark leaves aside

`overpromised` broke once in about 900 loaded runs, with 109 misses of 582 at q = 0.9. The flow lost the first 12 readings of its alarm. The controller timed them by its
quiet pace, so at the end of the gap, and a mark 1.9 s later left them all aside. The audit left three aside, so the controller's guard was nine short.
`Promises` now checks that the controller never counts fewer than the rule does.

| lost readings are taken to begin | seeds of 400 that count too few | by at most |
|---|---|---|
| at the flow's pace | 23 | 4 |
| there, or evenly spread if they are too many for it | 18 | 3 |
| right after the last news (kept) | 0 | |

It cost nothing in Marrowind's `quiet`, `alarm` and `unit-alarm`: 0.999, 0.995 and 0.868 against 0.999, 0.995 and 0.869, over four seeds.

## A worse path, or a bad moment

A path on which 70% arrive must be marked within 2 s. That is 36 readings at 20 a second, and under load a flow that
keeps its promise has bad seconds too. Each rule below was replayed on the three alarms, over the 1,141 fast flows that
missed fewer than 100 readings in 120 s, and on 500 made-up flows whose frames are lost 3 times in 10.

| CUSUM test | flows marked (of them in loops) | found in 2 s, with 1, 2 and 3 readings to a frame |
|---|---|---|
| threshold 12, and 6 within 2 s; two of a run count (a225aa4) | 61 (7) | 0.93, 0.78, 0.46 |
| threshold 12 alone | 11 (3) | 0.45, 0.20, not run |
| the first, and the misses must span 0.8 s | 37 (5) | 0.89, 0.65, not run |
| that, and earlier misses raise the threshold | 5 (1) | 0.90, 0.66, 0.35 |
| the same with a span of 0.5 s, and four of a run count | 15 (1) | 0.92, 0.84, 0.78 |

The last is kept, with earlier misses counting double. The fourth landed first, and passed its story by the luck of one
seed: over 300 seeds of that story it marked 32% within 2 s and 63% within 5 s. The kept rule marks 64% and 95%.
**No rule reaches 2 s every time.** With three readings to a frame, 2 s is 12 frames, and 9 times in 100 at most one of them
is lost. The price of the kept rule is that a flow with earlier misses is marked later.

In an alarm's first 5 s every flow has the highest threshold, and the rules on classes and windows keep the promises.
Tried for whole alarms near the peak of capacity, that gave 0.009 to 0.024 of promised share. It is limited to the
first seconds, where most of those marks fell, so that a worse path is still found in time later.

## A worse link at any hop

The stories had only a sensor's own links under a 30 ms deadline, and 8 and 14 of 100 seeds failed at 250 ms and 1 s. The same story
was then played at other hops and deadlines: a line of devices, 200 seeds, and from 30 s on a loss at the gateways that leaves about 70%
on time (85% of frames for D = 30 ms, 92% and 91% for 120 ms). Each cell is the share marked within 2 s, the median in seconds, and the share that
was admitted again within the minute.

| links, D, period | before | now |
|---|---|---|
| own, 30 ms, 250 ms | 0.91, 1.4, 0 | 0.99, 0.9, 0 |
| own, 30 ms, 1 s | 0.86, 1.5, 0 | 0.99, 1.0, 0 |
| own, 120 ms, 250 ms | 0.06, 5.2, 0.99 | 0.51, 2.0, 0 |
| own, 120 ms, 1 s | 0, 8.5, 0.99 | 0.21, 3.1, 0.01 |
| a relay's, 120 ms, 50 ms | 0.81, 1.4, 0.01 | the same |
| a relay's, 120 ms, 250 ms | 0.01, 7.0, 1.00 | 0.01, 6.8, 0.94 |
| a relay's, 120 ms, 1 s | 0, 16, 0.98 | the same |
| a relay loses 30% unseen, 250 ms, 50 ms | 0.64, 1.8, 0.21 | 0.64, 1.8, 0.07 |

| change | why, or what it gave |
|---|---|
| judge the tries as they stood before the last success | a flow looks between messages, when one success has just taken an eighth off the rate. At 120 ms that was the whole margin |
| a good look neither restarts the patience nor ends a verdict while most tries fail | the returns in the third and fourth rows |
| a tight flow probes every 100 ms, not 200 | 0.90 to 0.99 in the second row, alone |
| no wait at the controller for `weak_link` | the device keeps a verdict for a second, so 0.55 s filtered nothing |
| a tight flow waits 0.4 s for its verdict, not 0.1 | with 0.1 both rows reached 1.00, but the changes above then let one short fade mark a flow (150 seeds) |
| a flow that goes on missing after its mark runs into debt | the last row. It cost 0.001 of the share on three sites near their peak |
| probe from the fourth failure on (dropped) | 0.20 to 0.23 in the fourth row |
| a patience of 0.7 s too (dropped) | 0.69 and 0.28 in the third and fourth. Not worth marking shorter fades |

Marrowind's `alarm`, seeds 1 to 4, held 2,538 flows on average both with and without the first four, and 158 loops against 159. A flow that is
given up sooner is also carried as spare sooner: in the third row 51% arrive, where 72% did.

**A relay's links.** One reading a second can't show 70% in 2 s, and an acknowledgement has no spare bit to tell the relay's children. But the relay
knows each reading's q and time left, and may change its kind. So it sends readings on as spare while its own tries fail, and the controller takes that for a verdict.
The medians are of 60 seeds, and the flows held are of Marrowind's `alarm`, seeds 1 to 3:

| the relay speaks after | median at 250 ms, 1 s | back within the minute | flows held |
|---|---|---|---|
| never | 7.4 s, 27 s | 0.97, 0.92 | 0.989 |
| 0.9 s of failing | 2.7 s, 3.2 s (with 0.6 of the time for this hop) | 0.58, 0.52 | 0.974 (with 0.5) |
| 1.5 s, if its longer record is poor too (kept) | 3.2 s, 4.2 s | 0.52, 0.23 | 0.986 |
| 2.5 s, likewise | 3.8 s, 5.0 s | 0.53, 0.22 | 0.987 |
| 1.5 s, if that record is poorer still | 3.2 s, 5.0 s | 0.68, 0.88 | 0.990 |

A sparse site held 0.949 of its flows in place of 0.964. None of these reaches 2 s from the worsening itself: a fade looks the same for the first second or two, and then a
reading must be sent and get through. The mark follows within 0.55 s of the first reading that says so.

## Sensors over their rate

The controller inferred a broken rate from two short gaps running. Two swarm seeds in 3,500 broke `window` after it had been handed just one.
It also erred the other way: times that a paused gateway had blurred looked like a pace of 16 ms, and an outage was charged 93 misses for 28.
Acting on one measured gap would make that worse, since under a long deadline the rounding is as large as the gap.

Now the device, which knows, sends the gap in the same frame as each reading that comes too soon, and nothing is inferred from single gaps.
Gaps over 15/16 of `min_period` are taken for jitter, so the controller always reckons with that pace.

`silent` had trusted the declared rate as well, and broke once in 3,500 seeds: one miss, and then an excess that was lost whole. Every flow is
now taken to be able to burst. That alone marked 11 more of Marrowind's 1 Hz flows, each for one miss, because rough times let two readings share a slice.
Taking two readings that arrive at a steady flow's own pace to be a slice apart removed those marks.

## Small budgets

Most flows that the swarm found `budget_spent` had lost nothing. At q = 0.999 and 250 ms the budget lasts a quarter of a second, and their
news waited up to 110 ms at each hop. The trial ignored that, so they were admitted, marked 3 ms later, and after the second time sat out a minute.
Their news is now urgent, and the trial counts it. A flow whose budget no heartbeat can cover no longer sends ten a second.

Readings that wait at the controller for a lost one were at first left out of the unseen. That broke `window` in 2 of 1,700 seeds, when the
controller stopped with them in hand. It now counts them, and gives up on a short gap just before it would have to mark.

The wait against chatter ends after 30 s of calm, since a record of 4.5 takes 4,500 messages at q = 0.999. With 20 s, a flow that falls
silent every 25 s chattered. But most pairs of marks are a few seconds apart, from one fault, and the 30 s made those flows late. So the calm is now
1.5 times the time between the marks, from 10 to 30 s. With the swarm's 60 s for a return cut to 35 s, 2 of 300 seeds fail where 10 did. That count includes a smaller
change: commands of a valve's trial no longer count towards the run of eight that marks it. The price is more chatter.

| Marrowind, means of seeds 1 to 3 | `quiet` | `alarm` | `unit-alarm` | `crash-in-alarm` | `herd` | `faults` |
|---|---|---|---|---|---|---|
| 30 s: share, flows that chatter | 0.998, 0.3 | 0.993, 2 | 0.807, 9 | 0.932, 3 | 0.695, 3 | 0.864, 176 |
| 10 to 30 s | 0.998, 2.7 | 0.993, 4 | 0.813, 11 | 0.933, 12 | 0.702, 17 | 0.869, 246 |

The outside check then failed again: four slow flows were marked for misses twice, 20 to 30 s apart, and stayed out for half a minute with every reading on time.
So the 30 s are now only for a flow whose last mark was an outage, and others wait 15 s at most. On a later commit, with two seeds, that took the flows that chatter from 2.5 to 4.5 in `alarm`,
from 20 to 32 in `crash-in-alarm` and from 31 to 22 in `herd`. No share moved by more than 0.005.
The check failed once more, for a flow that was marked for a busy relay, and 26 s later for a silence of 2.06 s. The 30 s now need two marks for silence running.

## Valves and their class

An alarm may split any flows off into a class, so the worst 2,000 messages' worth must reach q. That rule made nearly all
marks on valves. The table has the valves that were marked after 55 s, replayed on 13 runs of three sites.

| rule | valves marked |
|---|---|
| mark a member of the worst part when that part is under q | 45 |
| mark any flow that is itself under q, and pool nothing | 23 |
| the first, but a flow that is itself under q already at 80% of the allowance | 18 |
| the first, and no flow may be over by more than 2 misses, or 3 | 14, 15 |

Three valves on a bad path used up the pool, and then a dozen were marked for one miss each. The limit is now 1.5 misses
for a valve. Letting the worst part be a twentieth of a large class would break the promise for some alarm, and gained
little: 37 valves against 42 on three earlier runs. What remains are valves that really miss over 1%.

## Proofs that arrive too late

Most `device_silent` marks on healthy plants are outages of 2 to 7 s at a few far devices. The rest were heartbeats that
each hop held back. Not holding one that is over 250 ms old took the gaps that they made from 84 to 45 in four alarms on
a site of 1,290 devices. About a dozen a run are readings that a bare acknowledgement of another frame made their sender forget. A flow
that sends once a second has no news to spare, so each is a mark. That is not solved.

When a relay's links fade for a second, its whole subtree is marked. Heartbeats every second on uncrowded paths took the
flows of priority 3 that were not held from 2.1% to 0.6% on quiet site 14. They changed nothing on three other sites, took
12% more control air and did no good in alarms, so they were dropped.

## The router's verdict

At first any bad verdict that lasted a second marked a flow. In Marrowind `alarm` that took 21 of the 180 valves, many
with hardly a miss, whenever a gateway's bound touched D. Now a frequent flow's own record has to agree.
With seed 1, the valves' promised share went from 0.937 to 0.987, and those held from 158 to 169.

## Readmission

The first rule was a trial without a miss: 1 s after a first mark, then 8, 20 and 45 s. Drawing single flows of `herd`
showed two faults. Misses are counted only when news comes, so a fast flow that delivered nothing but a late proof each
second passed its trial in the lull between two. And a flow that was losing a quarter of its readings soon found 20 in a
row. Either way it was admitted, lost 20 more of its budget within 2 s, and was then out for 100 s for lack of budget.

The second rule waits while readings are overdue, asks for a streak that grows with the recent runs of misses, and after
two marks in a minute asks for a streak of 3 / (1 - q) or the end of that minute.

| marrowind-1000 | share, first rule | share, second rule | flows that chatter |
|---|---|---|---|
| `quiet` | 0.9959 | 0.9956 | 5, then 0 |
| `alarm` | 0.9939 | 0.9934 | 7, then 1 |
| `crash-in-alarm` | 0.9660 | 0.9566 | 13, then 1 |
| `herd` | 0.6898 | 0.7228 | 31, then 0 |

The second costs share after a crash, where slow flows that are marked twice sit out the minute. It is kept because the
first had 0.5 to 0.7% of flows chattering even without faults, and lost more in `herd` than it won elsewhere.

A third change admits only on news under 1.2 s old, and does not lengthen the trial for a mark that follows the loss of a
gateway. Leaving such marks out of the two-a-minute rule as well was tried and dropped. Means of seeds 1 to 8 on the
pilot, with the flows that chatter summed over the eight runs:

| | `two-disks` | `faults` | `crash-in-alarm` | `herd` | chatter |
|---|---|---|---|---|---|
| second rule | 0.946 | 0.817 | 0.868 | 0.692 | 12 |
| marks after a gateway's loss count for nothing | 0.956 | 0.822 | 0.863 | 0.701 | 173 |
| they count only towards two a minute (kept) | 0.948 | 0.829 | 0.874 | 0.699 | 15 |

Then each rule was taken out in turn. Longer trials for repeated marks (8 and 20 s) and the streak for recent runs of
misses changed chatter by no more than chance (30 flows against 29, and 33 against 35, over some 40 runs of the pilot's
fault scenarios), so they went. The first cost 0.01 of the share in the pilot's `faults`.

Near the peak of capacity most flows miss 2 or 3%, and waited 10 s or more for 3 s without a miss. Now a miss costs a
flow's record eight readings, where it ended the streak. Means of three seeds, 24 s alarms on sites of two gateways:

| sensors in alarm | 280 | 362 | 250, another site |
|---|---|---|---|
| a clean streak | 0.854 | 0.631 | 0.816 |
| a record of 1.6 | 0.886 | 0.687 | 0.844 |
| and a class may use 80% of its allowance, not half | 0.905 | 0.692 | 0.848 |
| and the record must be better the longer the mark (kept) | 0.905 | 0.678 | 0.841 |

Without the last step, a path that loses 30% of its frames was readmitted by luck. Valves keep the limit of half: with
80% their share in the pilot's `faults` fell from 0.851 to 0.816. Asking for half the budget before a return gave up to
0.006, and was not taken, since a flow is to return only with the budget for an outage.

After a gateway's loss, a trial runs from when the last miss was sent and not from when it was found, and is never the
longer one. That took the pilot's flows that are back in 5 s from 79% to 87%, before the mesh re-rooted faster.

## The stated bound

It is a quantile of a fading histogram of the flow's own delays. The router's bound covers the mesh alone, and is used
only until there are enough samples. On marrowind-1000 `quiet`:

| tail aimed at, allowance, memory | router | flows covered | median bound / measured quantile |
|---|---|---|---|
| 0.5 (1 - q), 0%, 30 s, top of the bin | `etx` | 98.3% | 1.43 |
| 0.7 (1 - q), 0%, 60 s, top of the bin | `etx` | 98.0% | 1.36 |
| 0.6 (1 - q), 0%, 100 s, top of the bin | `etx` | 98.2% | 1.43 |
| 0.75 (1 - q), 0%, 60 s, interpolated | default | 94.8% | 1.04 |
| 0.6 (1 - q), 6%, 60 s, interpolated (kept) | default | 98.7% | 1.11 |

Tuning on `etx` was a wrong turn. Its delays are about 10 ms, so the ratio was mostly the few milliseconds by which hops
round a message's age up. A valve's bound stays about 2.5 times its quantile, because the time of the hand-over is known
only through a receipt whose age is rounded coarsely.

## What the rules hold

Worst of seeds 1 to 5 at 191e182, with no promise broken. Site 15 was first run for this table. Needless marks are of
seed 1, from `tools/needless_marks.py`.

| | Marrowind `quiet` | Marrowind `alarm` | site 15 `quiet` | site 15 `alarm` |
|---|---|---|---|---|
| flows held, worst priority | 0.981 | 0.970 | 0.972 | 0.969 |
| loops held | 39 | 39 | 38 | 38 |
| valves' share | 1.000 | 1.000 | 0.985 | 0.982 |
| needless marks | 0.8% | 1.4% | 0.7% | 1.0% |
| held flows whose bound covers q | 0.9996 | 0.9988 | 0.9996 | 0.9992 |

All 40 loops when quiet, and 0.99 for valves on site 15, are missed. In the runs that were looked into, the marked flows
had real losses: on site 15 four valves behind one relay lose 4 to 70% of their commands, and on Marrowind one sensor
lost 8 readings. Of the flows that Marrowind's dead gateway leaves with a path, 30 of 38 were back in 5 s, and 7 of the
other 8 were shed. On the pilot it is 224 of 225.

## A short gap whose word was left behind

Swarm seed 152 broke `window` at df53972. A sensor with a budget of two went from 250 ms to 36 ms. The controller was handed both readings, but
not the device's word of the gap: a 60 ms reading goes before a proof in every queue, and the frames were full. So a gap now also counts when
it is short even at the far end of the readings' uncertainty, which no rounding can fake. Under a long deadline that shows little, but there the
word is ahead of its reading in the queue.
