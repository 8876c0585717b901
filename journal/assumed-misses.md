# Misses that were only assumed are given back

**Problem.** One orderly restart of the controller refused a gas detector (8 s, q = 0.999) for 2,000 readings, and told the engineer to check its links.
After ten minutes without gateways, all six detectors of `long-absent-root` stayed out, on 8 seeds of 8. Comparing each flow's `budget_left` with the promised misses in the record showed 1 charged and 0 real.

**Causes.**

1. Every bound had the form span / period + 1, so it never fell below one miss. One is enough to hold such a flow out.
2. A window knew its misses only by age. An estimate died with the controller that made it, and a successor's copy could not be told from a real miss. Three bounds (`worst`, `without_copies`, `or_sum`) tried to undo the copying.
3. A heartbeat with no new reading never settled a dead controller's escrow.
4. The device said too little: one count of calm readings, by a period that it did not name, and one note in flash for all its flows.

**Design.** A sensor's miss is known by its serial (`MissedReadings`), so the windows of all controllers are one set and a copy is harmless. An assumed run carries its `Exposure`: the first serial, the length, and how long after an
earlier reading it ended. That holds no controller's clock, so it goes into the checkpoint. One function, `SendingRecord::most_in`, adds up known gaps from that reading until the exposure is over. It serves an outage, a restart and an escrow.

| evidence | settles |
|---|---|
| the least gap of each of the last five paces, in each report | outages and orderly restarts, also with an alarm afterwards. The gap is measured, so an old file's period no longer matters |
| a counter in flash for each flow, odd during a burst | a device's restart, whatever its other flows did. An early second reading is a burst like any other, and its special cases went |
| the time since the device started | readings lost while it rejoins, long after the mark |
| a checkpoint that says when it will be renewed | a controller's death between two readings of a slow flow |
| the dates of stored rows | a downtime with more changes of pace than a report holds, or with a restart that no note covers |

**Options that lost.**

| option | why |
|---|---|
| name the period, and keep 15/16 of it as the bound | in `long-absent-root`, two detectors' next readings come 76 and 85 ms after their marks. 15/16 of 8 s leaves 500 ms of doubt |
| keep windows by age, and tag the estimates in them | the worst of two windows has no entries with an identity, and a refund from it can fall below the other window |
| a note of eight bytes for each flow | the flash has 16 in all |
| one serial in the note, with a mask of bursting flows | a slow flow's serials lie below a fast one's for hours |
| the gateways tell when a controller last beat | they forget it in a power cut. Renewal needs nothing of them, and costs three checkpoints a period, only for flows that one miss would hold out |
| the disks alone | they hold nothing of an outage, and every restart would ask each gateway about each flow |

**Results,** seeds 1 to 8.

| | before | after |
|---|---|---|
| `long-absent-root`: seeds that hold all six detectors | 0 | 6. On the other two, three detectors each lost a promised reading, and exactly those are charged |
| `time-source-loop`: seeds that hold both valves | 0 | 7 |

**Wrong guesses.** The valves of `time-source-loop` and `root-blinks` were not overcharged. The record shows 15 misses where 19 were charged, but the other four were commands whose own sending caused the mark, which the record has at one instant.
A valve is now marked just before such a command while no gateway answers, and that alone gave the second row. In `root-blinks` every charged miss is real: the mesh loses two to six commands at each blink.

**Costs.** A report is 3 to 15 bytes longer. A controller that returns now holds the real misses of both itself and its stand-in, where it held the worse of the two.
Longer reports drew the mesh's seeds anew. On other seeds the rates are the same: `FarFlows` at 1 Hz fails on 27 of 1,800 before and after, and `crash-in-alarm` has 12 and 9 late flows on 24 seeds.
One such draw showed that a mark just after a gateway's coming, for misses from before it, missed the pardon. It now gets it.

**What stays assumed, since nothing shows otherwise.** A sensor that loses power is charged the readings that were due in its last 2 s. A reading due in the 0.7 s after its controller is killed, or 2.2 s after it falls silent, is charged.
So are two commands of a valve whose controller dies.

**The upgrade from 0.2.0.** A checkpoint of format 5 has no times, so nothing in it shows that the next reading was sent after the exit. The disks date that reading, and the exit has to be dated too.

| option | result |
|---|---|
| give the miss back if the reading is on the disks | unsound: it may have been on its way at the exit, and so promised and never handed over |
| admit the flow with one miss left | unsound: a reading and an alarm's first can miss together |
| the `closed` rows of that controller's valves | exact, but by its own clock, and a bridge that only reads has none |
| **its fastest sensor** | chosen. Only a planned exit wrote `if_calm` = 1, which says that under a period had passed since news from before the next reading. So the exit was within a period after that reading's date |

That costs one query, made only if assumed misses keep a flow out. It takes the period to be unchanged by the upgrade, and passes over replaced transmitters, whose serials may repeat.
The miss stays if the detector's reading was due within two of those periods of the exit, or if the plant was stopped before that reading. Reading 0.2.0's note in the device's flash would have covered the second case, but not
a stop so quick that the fast flow has no row either. So the upgrade's steps have the plant run on for one period.

**Sensors without alarms** were still charged for a restart or a replacement between two readings (swarm seed 348049), for two reasons.
Every gap was taken to show a pace of its length over its lost readings plus one, so a silence of 34 ms with nothing lost showed a sensor that sends every 34 ms. Now a gap shows an excess only if its readings don't fit at the declared pace.
And a replacement skipped two blocks of serials, of which the one between counted as an unheard life. That was my first guess, and mending it alone changed nothing on that seed.

**A frozen sensor** loses its first readings as it rejoins, and those were charged to the 2 s before its mark (seed 1200353; 20 misses at 100 ms). Its report had only the least of all calm gaps. A pause is now a run of its own.
At first that took a gap of two periods, which missed a freeze of 5 s in a period of 20 s (seed 1501910). It now takes 1 s more than the gaps beside it.

**Open: a life's first reading.** It follows no other, so no report dates it. If the flow was admitted and marked before it, and it is then lost, it stays charged, and the reason takes it for real (seed 1501979, `AssumedMisses.KnownIssue*`).

**A wait that began anew.** A controller saved nothing of a sensor that it had never admitted. So it never recorded that its predecessor was gone, and the next one counted 2,000 readings from its own start (seed 1200190). It now saves a flow that assumed misses keep out.

**A controller that was only out of earshot.** One that takes over charges its own gaps to a predecessor that it has not heard since, which may have died in them. That stayed when the other came back with its own count (seed 1200889, 9 misses). That count now takes its place.
Its test first showed 9 charged for a gap of 17. Beyond eight gaps the oldest two were made one, and that one spent the whole escrow on old misses that were counted already. Gaps that no writer can have left open are now dropped, and 256 others are kept apart.

**Valves, live.** Seed 9110 of the second outside check was played again, and each status compared with the real misses. A paused controller's six assumed misses were all given back as it woke.
Then both controllers were killed together with the gateways. All seven valves were charged 6, where 2 had missed, and stayed 4 over to the end. Nothing else added to that.
No gateway saw that controller stop, so it may have gone on for 0.3 s, and no disk can show that it did not. Swarm seed 1200217 is the same at 50 ms, twice over: 18 assumed for 2 real.

**`stuck` with `budget_spent`** (seeds 1200124 and 1200234) was no overcharge. Most disks were really lost, and the mesh then carried nothing of a flow that had only spare room.
In seeds 1501008, 1501816 and 1500688 nothing was spent at all. The mesh lost most messages of a flow with q = 0.999, and the budget's rule fires before the test on misses.
Its reason then says to lower q, which would not help. That is open (`SmallBudget.KnownIssue*`).

**The swarm's rule** allowed any outage to be charged at the fastest rate. A sensor that has had no alarm, and has not restarted since, is now owed all but the readings lost within 250 ms of a promise, and its period's worth for a controller that stopped.
That found the frozen sensors and the controller out of earshot. It also showed an error that its slack had hidden: of two controllers in one outage it counted only the worse, though in a split they miss different readings (seed 24: 14 charged, all real).

**2,000 new seeds** from 1500001 showed only `not_readmitted` and `stuck`, in 27 trials. Fifteen of them state a cause of the path or none, and were not traced. The twelve with `budget_spent` were:

| seeds | were |
|---|---|
| 1500688, 1500962, 1501008, 1501816 | charged nothing; messages were lost or receipts slow |
| 1500405, 1501511 | not carried by the mesh, after a loss of disks had spent the budget |
| 1500403, 1501438 | held out by dead controllers' assumed commands, which is the fault model's limit |
| 1501597, 1501602 | the rule's error about two controllers. They pass now |
| 1501910 | the short freeze. It passes now |
| 1501979 | the first reading, which is open |

**Tests.** `GasDetector.*`, `Upgrade.*`, `AssumedMisses.*`, `GridSensor.*`, `Bursts.*`, `OldCheckpoints.*`, `cases/test_assumed_misses.py` and `live/test_controller_restart.py`.
