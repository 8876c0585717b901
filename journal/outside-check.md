# The check from outside

## Problem

The audit reads a record that the product's own applications write. The promises also need a witness that knows only the client
library, on real processes that fail under load. Its author changed three of its rules after they failed, so each was judged again,
against the promises alone, by someone who had written neither the check nor the product.

## The rules that were changed

Only one change has a commit of its own (94ffbfa), and a second shows in the manual (f147568). The third was made before the check's
first commit and left no trace, so every allowance in the check was judged.

| allowance | verdict | now |
|---|---|---|
| a change of status just after the planned end need not be kept (94ffbfa) | Right: the check itself kills the controller then. But the whole last second was excused, where the manual says about 100 ms | 350 ms |
| a result may come 250 ms after D + 1 s (f147568) | Right for `unknown`, since a receipt counts until D + 1 s. Too loose for `confirmed`, and a paused controller never had to give a result | `confirmed` by D + 1 s; after a pause, within 250 ms |
| a standby's marks are kept only while it stands in | Right: the primary's are kept otherwise. But no mark for `other_controller` was checked, nor any reason or issuer, nor a command that found no route | only `refused` for `other_controller` is left out |
| a watchdog may fire 250 ms late, and not at all around a pause | The 250 ms are right, and the audit's own allowance for telling. The pause is not | it fires on waking |
| a dead or paused controller promises nothing | Right: nothing runs that could mark. What it is handed on waking is still checked | unchanged |
| sample times to 1 ms, and 100 ms across machines | Right: that is how well the check knows the time of day | unchanged |

## What was missing

| promise | gap | added |
|---|---|---|
| an empty disk catches up before it answers | Every reading was on three disks, so no answer could have been short. And after the plant's power cut every answer was in doubt | an empty disk is asked while the only copy is out of reach, about the last 8 s |
| a node is cut off, or restarted on purpose; frames are corrupted; flows close and open | no such fault on one machine | each of them |
| a budget outlives disks and controller | the controller restarted only before the disks were lost | a second restart after them, and another outage |
| nothing is late, and marks come in 2 s | the library's own time stamps were believed | `backdated`, `too_young` |
| a watchdog fires only when commands stop; history invents no status or command | not checked | `false_watchdog`, `history_wrong` |

A gateway that was changed to answer at once from an empty disk broke `history_not_whole` with 268 rows, all between 154 and 159 s. The
earlier faults did not show it.

The first long run failed as `crashed`, for the three paused devices. It had been left running by a shell that ended just then, and a
paused `sleep` dies of SIGHUP in the same way. The verdict now gives each exit status.

Reading for "what is confirmed is never lost" found a fault that the check does not play: a gateway told clients of a new directory
before its disk had it, so a power cut could undo an `apply` that had succeeded.

## Returns, spans and doubt

A third reader listed the promises again. A plant could still have passed by leaving every flow marked after its first fault, by ignoring
the end of a span, or by calling nearly every answer incomplete. The run now ends with 71 calm seconds, and has eight more rules.

Two of them failed their first run on the pilot, at 3eec6a6. Both had been written from the manual, which left out what the code does on purpose:

| rule, as first written | broken | why | now |
|---|---|---|---|
| a closed flow is handed nothing | 2 readings, 3 ms after the closing | they had been promised before it | nothing that was sent after the closing |
| 2 s into an outage, the cause names the device or the gateways | 5 of 149 marks | a cause stands for 2 to 10 s, so that a wavering path does not flood the operator | 2 s after the mark, for flows that were admitted |

`false_budget` can only bound the controller's count from above, since lost readings have no time stamps. It catches a flow that says
`budget_spent` with few misses, and not one that is overcharged by a third.

## Every run with these rules

One run before these, on the pilot at cfd2a1d, broke nothing. The plan and the limits were changed only as said above. No run lost an acknowledged
reading or receipt.

| commit | where | acknowledged | on time | broken |
|---|---|---|---|---|
| 3df1392 | separate machines | 645,737 | 0.82 | `history_not_whole`: 182 rows, in 29 answers |
| 368c0bc, the same code | pilot | 49,304 | 0.86 | |
| | separate machines | 489,359 | 0.63 | `history_not_whole`: 227 rows, in 24 answers. `window`: 4 flows |
| c06f106 | pilot | 49,136 | 0.86 | |
| | 1,005 processes | 686,043 | 0.87 | |
| | separate machines | 566,836 | 0.73 | `window`: 3 flows |
| a62ab1d | pilot | 49,894 | 0.88 | |
| | 1,005 processes | 688,637 | 0.88 | |
| | separate machines | 585,527 | 0.75 | |
| 3eec6a6, 245 s from here on | pilot | 76,652 | 0.91 | `while_closed` and `wrong_cause`, as first written |
| 09bd9f6 | pilot | 76,747 | 0.91 | |
| 31ed15d | `make_plant.py site DIR --devices 260 --gateways 4 --seed 5` | 271,583 | 0.90 | |
| 6ea68a5 | 1,005 processes | 1,014,399 | 0.91 | |
| | separate machines | 966,346 | 0.86 | |
| a89f855 | pilot | 73,425 | 0.91 | |
| | 1,005 processes | 1,014,368 | 0.91 | |
| | separate machines | 958,881 | 0.86 | |
| 459fc97 | pilot | 74,274 | 0.92 | |
| | 1,005 processes | 922,830 | 0.85 | `not_returned`: 4 flows |
| | separate machines | 969,540 | 0.87 | |
| e088da3 | separate machines | 922,060 | 0.83 | `history_time`: 435 readings. `history_status`: 1 change. `not_returned`: 4 flows |
| 349de5c | separate machines | 970,076 | 0.87 | |
| 1b955be | pilot | 72,529 | 0.89 | |
| | 1,005 processes | 1,022,859 | 0.92 | `not_returned`: 1 flow |
| | separate machines | 909,746 | 0.81 | |
| c51ec07 | pilot | 71,991 | 0.89 | |
| | 1,005 processes | 1,020,357 | 0.91 | |
| | separate machines | 979,294 | 0.88 | |

**The run that failed at 459fc97 was not repeated.** Simulations ran beside it, and the load reached 322 on 32 cores in its calm minute. Four flows were each marked twice then, and came back
60 s after the first of the two, at 238 to 242 s where the rule asks for 234. That fits the wait against chatter, which also delays about half of the swarm's late flows. It ends early
only after 30 s of calm. It should end sooner for a flow whose messages are all on time, and two of the four still showed `shed` 23 s after the standby had admitted them.

The totals from 3eec6a6 to 31ed15d are `history_lost`'s, which counts the alarm's first 8 s twice, so they are about 4% too high. The pilot's promised
share was 0.62 at 09bd9f6 and 0.55 at a89f855, in one run each, with 13 flows marked at the end of both.

`crash-in-alarm` under `punctual run --without gateways` ran twice on separate machines, and passed the audit both times. In the first run the
devices lagged for 50 s: the share was 0.87, and only 62% were delivered from 1 to 6 s after the cut. The second, at f25e7a2, gave 0.96.

**A span of history left rows out, and called itself whole.** When the gateways split, one three had clocks a day behind, true and
10 minutes ahead. Their rows rightly got intervals 20 minutes wide, but a span matched only an interval's start. The swarm can't see
that, since it asks for no span once a clock has stepped. A span now has every row whose interval reaches into it (8adeb6e).

**A primary that restarted beside its standby got budget back.** Each decides a sensor's status for itself, so their windows differ. The
standby saved its own over the dead primary's, and the primary's successor read that: up to 115 misses where 100 are allowed. It shows
only where budgets run out, here because the devices' machine was too slow. A standby now saves the worse of both (a62ab1d).

A pass could be luck, so the primary's admissions of alarm flows were counted too. Those with under 40 misses really left were 10 of 547
and 19 of 773 in the two runs that failed, and 0 of 618 after the fix. The fullest window then held 96 at the primary and 98 at the
standby. Each fault has a story now.

The first of these fixes makes `BatchLog::append` decode each row, for its uncertainty. A batch could carry that bound instead, at the price of
new wire and store formats. `gateway_load 6 125000` ran five times before the fix and after it, in turn: 203.7 and 203.5 processor seconds, and
a steady p99 of 2.88 and 2.94 ms, within ranges of 2.7 to 3.4. So it stays.

## Three faults at e088da3

The manual did not say which gateway takes which fault on separate machines, or when the clocks step. So that schedule was made again from its table, and
is now written out. It may differ from the earlier runs' in those points.

**A gateway that woke from a pause believed its own clock.** That was a day behind. No peer had answered for 3 s, so the median was of one clock, with no
error, and 435 readings that had waited in its sockets were labelled a day early. One of them had been acknowledged. A peer's last answer now counts until there is a newer (1917db2).

**Two controllers marked a flow in the same microsecond,** with different reasons. A status row's serial was its time, so history kept one of the two. Its lowest bit is now the controller's role (349de5c).

**Four flows of one reading a second came back 2 to 9 s late.** Deliveries fell by 18% from 205 to 210 s, when no fault was played. The devices' machine was
89% busy, which is the likely cause, but that was not traced. Each flow was marked some 20 to 35 s after its last mark, so the wait against chatter was at its longest, although none missed after 214 s.
The calm that ends that wait is now 15 s at most, unless the mark was for an outage (349de5c).

The run at 349de5c played the same pause on the same wrong clock, so it confirms the first fix. It says little of the other two: a tie is rare, and that
devices' machine was only 73% busy. Each of the three has a test of its own.

## One late flow at 1b955be

The machine was quiet this time. A flow of one reading a second, seven hops out, was marked `busy_relay` at 181 s. It lost one reading at 206 s, its only miss from 172 s on, and was marked
`device_silent` just before the next arrived. That cause counts as an outage, for which the calm against chatter was still 30 s. It returned at 237 s, where the rule asks for 234.
The 30 s now apply only after two marks running for silence (c51ec07). A flow that has two such marks late in the calm minute could still break the rule.

On separate machines, only 0.81 of the readings were on time at 1b955be. Each run there has other virtual machines, and c51ec07 gave 0.88 with the same routing, so those are the likely cause.
The pilot gave 0.89 at both commits, where it had 0.91 to 0.92. That was not traced.

## Faults drawn from a seed

The fixed schedule passed at 42adc2e, and the first three drawn plans all failed. Every run here is of the pilot, on one machine with 32 cores
that ran other work too. Even seeds had `--full-disk`. The air never said that it was behind, and no failure was put down to load.
**No run lost an acknowledged reading or receipt.**

| commit | runs | highest load | broken |
|---|---|---|---|
| 42adc2e | the fixed schedule | 35 | |
| | seed 1 | 39 | seven rules, six of them after a gateway had exited |
| 42adc2e, c68d550 | seeds 2 and 3 | 39 | `wrong_cause`: 9 and 4 marks |
| just before 41d25b2 | seeds 1 to 12, `--short` | 32 | 8: `history_command`. By the check's own faults, 6, 8 and 12: `needless_doubt`, and 10: `window`, `overpromised`, `silent`, `unnoticed` |
| 90e4f88 | seeds 13 to 21 | 42 | 16 and 19: `wrong_grant`, 1 and 3 sensors. By the check's own faults, 14 and 20: `window`, `overpromised`, `silent`, and 16: `needless_doubt` |
| 1ed3b60 | the fixed schedule, and seeds 1, 2, 8, 19 and 22 to 25 | 23 | 19 and 23: `wrong_grant`, 1 sensor each |
| **7b9be9d** | the same, after a change to the ledger | 27 | 24: `wrong_grant`, 1 sensor |
| 6f843d5 | after a change to gateways' admission: the fixed schedule and seeds 1, 2 and 8, all `--short`, which judges no return and no grant | 7 | |

A first start of seeds 13 to 15 was stopped within a minute, since its client had not been built again. The nine runs at 7b9be9d checked 903,782
hand-overs, 634,063 promised messages, 53,984 receipts, 1,339 outages, 297 takeovers, 521,994 rows of final history and 1,080 questions of a revoked client.

| fault of the product | now |
|---|---|
| A gateway exited when its log was on the disk that had failed, since `fmt::print` throws. The live test of a full disk kept its log in a pipe | a log that can't be written is passed over |
| A device that died within 10 s of a gateway's going was marked `gateway_lost`, though it had been heard since the gateway's return | `device_silent` |
| History's notes waited 700 ms for a dead gateway, so a controller that was killed in that time lost 10 commands' rows | they go to another gateway at once |
| A sensor's application still held `degraded` over a minute after both controllers had admitted its flow, in 5 of 25 runs | Grants are confirmed, and told again after any change ([grants.md](grants.md#stale-grants)) |

The check was wrong in five ways. Its author changed these rules after they failed; [the next section](#the-loosened-rules-and-tests-judged-again) judges that. The records that the last
three had failed were judged again, not run again, but for seed 16's, where the two times were compared.

| the check | now |
|---|---|
| missed the exit of a process that it later killed | looks before each kill |
| did not know the cause `gateway_lost` | accepts it for a device that went from 2 s before a gateway's absence to 3 s after |
| took "past retention" from a gateway whose disk had been full for needless doubt. The manual allows it, though two other disks had the rows | accepts exactly that doubt |
| after a pause, gave a restarted controller its predecessor's last state, where it had been told nothing | it starts as `pending` |
| wrote a kill down 3 ms after an answer had noticed it | allows 20 ms |

**A state folder of 904b622** ran the pilot for 35 s with a controller and a revoked client, and was then opened at 7b9be9d. `stored` gave the same 3,964 rows for
each gateway, and history the same readings, receipts, commands and statuses, byte for byte, to a credential of the old release. The revoked client was turned away,
and all 69 flows were admitted.

Merged tags and appointments can't be seen from outside. They are checked only through delivery, and how much the pilot uses them was not measured.

## The loosened rules and tests, judged again

By a reader who had written none of them, and none of the product.

| change | verdict | now |
|---|---|---|
| `gateway_lost` for a device that went near a gateway's absence | Wider than the manual, which excludes a device that has been heard since the gateway's return | not for a sensor with a reading from over 1 s after that |
| doubt "past retention" after a full disk | Right, and final answers must be whole all the same. But it was accepted before the disk was full too | only from then on |
| a restarted controller starts as `pending` | Right: it has been told nothing | unchanged |
| 20 ms for a kill | Right in kind, but too much on a quiet machine and too little on a busy one | the time that the kill took |
| the lead with eight radios, as an expected failure | It asked for any lead at all, where the release asked for a tenth. At a gap of 2%, any change could have made it an unexpected success | a tenth, in the overload. At b29b883 that was 4,857 messages/s against `etx`'s 5,756 |
| the sizing test's larger plants | Right: the tests need an overload, and their checks are the same | unchanged |
| a loop's return on the page | Stricter: within 0.1 s of the record, where it was a range of 35 s | unchanged |
| young flows are left alone only from their fortieth message | The reason holds, but the marks before that had no limit | at most 50 |
| a successor is charged 13 until two gateways saw the first stop | Right: it errs on the promise's side, and the old limit is still asserted afterwards | unchanged |
| the chain at 350 readings/s, not 467 | It hid a collapse. At 467, six seeds at b29b883 gave 1, 0.54, 0.97, 1, 1 and 1, and contention no less than 0.93 | 467 too: no promise broken, and a median over 0.9 |

**Two doctoring tests depended on a live run's luck.** One forged an admission from the run's first microsecond. Its sensor joins after 1.5 to 2.5 s, so some runs had a second, true total loss, which the judge
named first. Product and judge were both right. The test now forges only the stretch that it loses, and tries a mark on each side of the limit. In the other, the short schedule's power cut comes exactly 10 s after
a lost disk's return, so the script's jitter decided whether all doubt was excused. Those now count as one after the other. The tests of the new rules doctor a kept record, which has no luck.
Each module of `tests/live` ran eight or nine times beside the runs below, and none failed.

## Splits, changes and bridges

Every draw now has the three kinds of partition, `take_over`, `apply` and the bridges' faults, so a seed is not the plan that it was above. The runs have two radios a gateway, and even seeds `--full-disk`.
They ran two or four at a time on 32 cores, at a load of up to 43 from other work. In no run with a fault of the product did the sleeping process wake over 15 ms late, so no failure is put down to the machine.
Two runs with over 100 late wake-ups, of up to 139 ms, broke nothing. **No run lost an acknowledged reading or receipt, or broke a rule of the audit.**

| commit | seeds | broken |
|---|---|---|
| b29b883, with the check not yet committed | 1 to 12 | 10: `wrong_cause`. 11: `not_returned`. 12: `history_status`. By the check's own faults, 1, 2, 3 and 6 |
| 3bd46d6 | 13 to 24. 14 and 15 were of marrowind-1000's six gateways with 48 of its devices | |
| 0b06ea0 | 25 to 30 | 27: `wrong_grant`, before grants were confirmed |
| 8b9cbb2 | 31 to 36 | |
| 2082035 | 1, 2, 3, 6, and 37 to 42 | 6: `history_status` |
| 92c7296, 5c5f1d6 | 43 to 49, and 50 to 52 | |
| 855627a | the fixed schedule, and the short one nine times with eight radios | |
| 790d7d0 | 6, 11, 12 and 27 again | |
| f095e3c | 53 to 56 | |

| fault of the product | now |
|---|---|
| A valve that had died by itself was blamed on a gateway, since its mark's culprit carried over to that gateway's next outage | it does not (f03441f) |
| Twice, history lost a mark. A controller and a Modbus server that takes writes are both primaries, and a lease can end for both in one microsecond, which gave their rows one serial | a serial has a part for the controller's instance (98f89da) |
| A flow of one reading a second lost four readings in the calm, and was marked four times. It then sat out a trial of 32 s with every reading on time, and came back 10 s late | Not fixed as such, though the trials have changed since. A live run does not repeat, so that seed's later pass proves little |

The check's own faults: it asked for a deadline under the least that a file may have, gave an `apply` too little time after one that was not granted, and was left by its shell while devices were paused. It also believed
the manual twice, which is corrected. A restarted bridge is `good` after 2 s, not 4, since it takes up its predecessor's record. And an air that plays events does not follow its file, so a new device was never heard.
One rule is looser than it was. `unfenced` orders commands by their controller's taking charge, and then by time, since the first after a `take_over` may be older than the ousted one's last.

Each gateway's share was played by a process of its own once, on loopback. `marrowind-1000` was only started, with 1,038 processes, and ran for 12 s. Neither it nor separate machines have had these faults.

## After the last fixes of 0.2.0

A tester who wrote none of the code, a model, ran each seed once at 1874d22, half of them with two radios, on a machine with a load of 80 to 220.

- **This check,** seeds 8201 to 8210: nine kept every promise, and 8202 [broke `wrong_cause`](bugs/silent-device-blamed-on-a-later-gateway-loss.md).
- **A second check that shares no code with it,** ten seeds and 2,513,931 hand-overs: its judge, written for 0.1.0, called all ten broken. The tester traced each violation to the judge: a repeated `admitted`, which the manual now allows (143),
  two controllers' words within a handover's second (14), and a grant of the Modbus server's (1). In five seeds the last history query came too late for 27 flows; their 27,134 acknowledged messages were each on two disks.
- **Not traced:** in that second check few valves were promised at the end, and some flows read `slow_disk`. The load is the likely cause.
