# A slow sensor's readings prove its path

## The problem

A slow sensor's bound often fails at its own q while nearly all of its readings are on time. The sensor used to excuse that itself. Once it had *sent* 1 / (1 - q) readings without a mark, its `CleanRecord` had it judged at q = 0.75.
It could not know what was on time. The record went with it to any new path, and a lost one was given back. A sensor without a record was given up: its readings travelled as spare, so a proof was hardest to get for those that needed one.

## The design

| who | does |
|---|---|
| the router (`Upward::assess`) | gives two verdicts. The `strict_verdict` is at the flow's own q. The other is at 0.75, and only that one gives the flow up |
| the sensor (`BoundReports`) | steadies the strict verdict for 0.9 s, and reports when it turns bad, or is bad on a new path. While the flow is not admitted it repeats that every 2.5 s, and tells twice of its end |
| the controller (`PathProof`) | admits the flow under a bad strict verdict only with a proof: 1 / (1 - q) readings on time, less as many for each miss. It saves the count in the checkpoint |

A study's first version had the controller compare the reported bound with D. That can't work as it is: the bound's byte rounds up by 3% and ends at 1 s. So the report carries the verdict, in the byte of a Chebyshev bound that nothing read.
That study also named four defects, and each has a test:

| defect | mended by |
|---|---|
| "No bound" counted as a leap again and again | `PathNews` keeps it as the highest bound. In 0.3.0 it was never a leap |
| One passing bad report marked a flow | the sensor steadies the verdict in every report |
| A successor asked for the proof again | checkpoints of version 7. A sensor slower than 2 s is saved after each reading while it waits |
| A very slow sensor waited on an outdated report | the repeats, which go with heartbeats |

## Does a proof end with its path?

It should, by the letter of the third promise. All three rules were built, and run on `failover.herd`: the pilot's five seeds, and the dead gateway's flows that have another feasible path. That test asked for 95%.

| a proof | admitted 5 s after the gateway's death |
|---|---|
| 0.3.0, with the clean record | 65 of 65 |
| ends with its path | 56 of 70 |
| the same, with the tighter bound below | 56 of 70 |
| follows the sensor | 68 of 70 |
| follows it on probation: one miss in the next 1 / (1 - q) readings ends it | 67 of 70 |

There are 70 since one more sensor meets its q when it is not given up. The three that are out at the end had real misses on their new paths.

The gate on 24 seeds then failed with that last rule. It is stricter than q, which allows one miss in so many readings, and the settling after a failover often costs one. **So the second miss ends a probation.**

| seeds of 48 with a late flow | all 14 flows | the 13 that were feasible in 0.3.0 |
|---|---|---|
| 0.3.0 | | 14 |
| the first miss ends it | 33 | 20 |
| the second does | 28 | 16 |

The gate allows 14 of 24, and has 12 on seeds 1 to 24, but 16 on the next 24. So it can fail on another draw. The fourteenth flow, `PT-1054.PV`, counts as feasible by three reference runs. In six of the ten late runs of it that were read, it lost 10 to 30% of its readings, so those marks are right.

The guess that a tighter bound would pay for the strict rule was wrong. Three sensors move to paths of 6 to 11 hops. Chebyshev's bound on their *measured* delays is 150 to 200 ms, where D is 120, and yet they meet their q. Only their own readings can show that, and 20 of them take 20 s.
With the strict rule, a sensor that sends once a minute would also start again at each change of plan.

So the proof follows on probation, and [the known issue stays, narrowed](bugs/clean-record-excuses-a-bound.md). The strict rule differed only in `PathProof::on_report`, which cleared the count. It was not committed. A burst of probes with the flow's deadline could close the gap, but would come just when a failover has left least air. That was not built.

### It does now

The gate that asked for 95% proved wrong, and [the bound became tight](setbacks.md), so the strict rule was built again, and probation is deleted.

- A count belongs to a first hop and a number of hops, and a checkpoint names them. The last path's count is kept too, since a sensor whose parent fails for a moment comes back.
- A sensor tells a doubt of the path that it last told, until it has been off that for 0.9 s. Otherwise a report during a detour would void the proof.
- It reports a new path after 5 s even with no doubt. Otherwise its readings there would count for the old path, and be lost at its next report.

| `herd` on the pilot, seeds 1 to 12 | probation, with moments | strict, with setbacks |
|---|---|---|
| flows of the dead gateway not back in 5 s, of 204 | 10 | 22 |
| seeds with three or more of those (the gate allows half) | 1 | 3 |

So the right answer costs one flow a failover. Of the five that were read, two waited for a proof, and three had misses or warnings. The burst of probes was not built: flows that are held out although they meet q are now 1% of messages or less on most sites.
On later code, seeds 1 to 24 are only just inside the gate: 8 have three or more late flows, and the rest have 1.19 on average, where 1.25 is allowed. Most of those are three sensors on 8 to 10 hops, which wait 20 s for a proof. Probes would help just there.
Two later draws gave 1.20 and 1.42, so the gate fails on some. Of 13 such waits that were traced, 7 were of sensors that went on to miss 7 to 20% of their readings, so about half of these marks are right.
A change further up a path that keeps both its first hop and its length still goes unseen.

### Until the first miss

The strict rule then failed that gate on main, at 1.35. A count that left out flows which really miss q would have passed, but a second reader, a model, found it looser, so the test stayed as it was.
The proof now stands on a new path until the first miss or mark there. On the same 24 seeds, four have three or more late flows where seven had, and the rest have 0.2 on average.
It costs a sensor on a bad path one promised miss, where probation cost two and the strict rule none. So the known issue is back, narrower. Probes that prove a path within 5 s would close it.

### Probes

The strict rule is back, and a sensor that moves to a path whose bound does not fit now tries it with probes. That closes the known issue.

| piece | does |
|---|---|
| the message | is a reading in all that a relay sees: deadline, q, length and priority, with a newcomer's tenure. It has a code on the air that no message used, and its seal covers that. It takes no serial, reaches no disk and proves no life |
| `Probing` | sends one every 40 ms, up to 3 / (1 - q), within 30 s of a move. It starts at the first doubt, 0.9 s before that is reported, so at q = 0.95 a good path is proved before its flow could be marked. A sensor that keeps moving gets one a second |
| `PathProof` | takes 1 / (1 - q) consecutive numbers that reached a gateway with time left for its disks and wire. It does so once, so real misses end that proof as any other |

| `herd` on the pilot, seeds 1 to 24: flows not back in 5 s | seeds with three or more | mean of the rest (the gate allows 1.25) |
|---|---|---|
| the proof stands until the first miss (earlier code) | 4 | 0.2 |
| strict, with no probes (earlier code) | 7 | 1.35 |
| two proofs' worth, at the lowest priority, counted in order | 7 | 0.88 |
| at the flow's priority, and in any order | 5 | 1.00 |
| three proofs' worth, which go on once begun | 5 | 0.95 |
| the same, on seeds 25 to 48 | 7 | 0.35 |
| and none while air is short (kept) | 9 | 0.87 |

The rows with probes differ by less than their noise, so each step rests on what a trace showed.

- **Probes overtake each other,** since their gap is a third of D. Counting them in order, as readings are counted, took good paths for bad.
- **At the lowest priority** about 15% were lost on ten hops beside an alarm.
- **A doubt that came and went** paused the probes, and the flow was marked in a pause.
- **The flows that stay out** are two sensors on 6 to 11 hops. Their probes miss 5 to 15% in the seconds after the failover, and their readings 0 to 20% later. So probes err on the safe side.

A tester, a model, played 12 small plants with a power cut of a sixth of the devices, damaged frames, flapping obstructions and a gateway's death. No promise broke, but the share was 3 points under an earlier build's.
In the worst run, congestion made sensors move, and their probes made more of it. So a sensor now sends none while its hop or its parent's is crowded, which even loss of a tenth also makes it. The same plants on two seeds, against the code before this work:

| with [commands that compete](mesh-command-windows.md#commands-that-no-bound-fits-now-compete), and | share | on time | flows that chatter, in a run |
|---|---|---|---|
| the strict rule alone | -1.4 ± 0.6 | -1.4 ± 1.1 | +0.8 ± 0.5 |
| probes in any air | -2.1 ± 0.9 | -3.0 ± 1.5 | +0.6 ± 0.5 |
| no probes in crowded air (kept) | -1.1 ± 0.6 | -1.5 ± 1.3 | +0.2 ± 0.6 |

So where faults keep moving sensors, the right answer costs about a point of share. Large sites, and q above 0.95, were not tried.

Other flows' messages were no way out: they don't cross the sensor's own first hop, and those with longer deadlines are held on purpose. A heartbeat would not do as a probe either, since each hop rounds its age by up to 6 ms.
A first path is not probed, nor an old one that comes into doubt. That happens as an overload begins, to hundreds of sensors at once.

## What each change gains

Promised share on the pilot, on seeds 1, 2 and 3. In the first column a tenth of all frames is lost, and its 22 sensors at 1 s have D = 45 ms, which is near their bounds.

| | bounds near D | `crash-in-alarm` |
|---|---|---|
| 0.3.0 | 0.9850, 0.9975, 0.9889 | 0.9972, 0.9943, 0.9942 |
| with [whole runs of misses](bugs/run-of-misses-is-marked-late.md) and two other fixes | the same | 0.9921, 0.9943, 0.9942 |
| and the proof | 0.9966, 0.9981, 0.9980 | 0.9946, 0.9943, 0.9930 |
| and the tighter bound | 0.9973, 0.9993, 0.9979 | |
| and the exact count in an alarm | | 0.9945, 0.9943, 0.9930 |

- **The tighter bound** (`WaysUp::chance_late`) averages the chance of being late over eleven shares of the cycle. Its gain here is within the noise.
- **The exact count** takes a sensor in an alarm for a steady one, since its alarm's first reading is past. Its budget then lasts two readings longer. No budget ran short in these runs. The study measured +0.7 ± 0.2 points on three loaded sites.
  Its version spared both readings even after news that was no reading, which could overdraw the window by one.
- The machine was too busy to run the scoreboard, the swarm or `time_to_mark.py` for each change. The study measured +2.8 points for the proof on Marrowind with two radios, and none on small sites.

A tester, a model, ran 12 pairs of simulations and a live plant with faults. No promise broke, and the share moved by -0.3 to +2.7 points. The marks were as many, but 28 flows chattered where 13 had.
The cause was that the trial ran on while the bound did not fit, so a flow came back whenever it fitted for a moment. After a relapse, the trial now waits for the bound or the proof. That was checked on the bench only.

## What it costs

A sound sensor whose bound never fits waits for 1 / (1 - q) readings, as before: 20 minutes at one a minute and q = 0.95, and 100 at q = 0.99. Changes of path or controller no longer start that again, and an outage of the gateways ends no proof.

Shorter trials after a relapse were left out. They gained 1.4 points in the study, and doubled the flows that chatter.
