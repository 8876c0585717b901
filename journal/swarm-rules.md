# What the fault swarm draws and checks

The exact rules of the swarm and of the failover measure in 0.3.0. [The fault swarm](fault-swarm.md) says how they were chosen.

## The fault swarm

```
punctual swarm --count 2000               # seeds 1 to 2,000, on all cores
punctual swarm --seed 37 --record out     # replay one: its plant, faults, report and record
```

Each failure prints its replay command, and the exit status is then 1. A seed stands for a trial only at one commit.
Seeds 1 to 40 are among the tests, and one that fails as a known issue.

| a seed draws | from |
|---|---|
| Plant | 2 to 5 gateways with 1 to 8 radios; 2 to 32 devices, or 60 to 120 under six times the traffic for one seed in 16, or 2 to 8 for one in 8; sometimes few channels, small tables or small queues |
| Flows | 0 to 5 a device, either way; periods of 50 ms to 20 s; D of 30 ms to 3 s, and in one plant of seven up to 60 s; q of 0.8 to 0.999; payloads of 4 to 64 bytes |
| Faults | 1 to 16, from 1 ms to 40 s long, half of them just after another begins or ends: every scenario event, storms of restarts, flows over their declared rate, full disks, reset connections, replayed and altered frames, a device that is replaced up to eight times, and controllers that are killed, paused, cut off in one direction, or each left with some of the gateways |
| Lasting conditions | each for one seed in eight: loss at 0.4 to 2 times a flow's 1 - q; links that worsen in up to 20 small steps; noise that starts after 30 s; one or two flows of priority 3 with 64 bytes every 5 to 20 ms. Half of these trials have only one or two faults, which leaves long steady stretches |
| Successions | in one trial of five, outages of one device around one of these: a paused standby, a standby that only reads, restarts of the controller across blackouts, or many short lives of it |
| Lost pasts | in one trial of five, up to three folders that are restored, machines that are replaced or stores that are damaged, of any gateway but one. In one of ten, rows are kept for only 10 to 100 s |
| Upheavals | in two trials of five, one to five of these, far apart or overlapping: a blackout of all gateways, with or without the controllers; folders restored as copies, rolled back in place or replaced, up to all of them; both holders of some rows lost; gateways renamed, removed, added or brought back. No gateway is spared. A restored folder has the newest lists, which a real one may lack |
| Also | planned restarts of gateways, some cut short; a standby controller; clocks and counters just before they wrap |

A trial lasts 125 to 165 s, and upheavals may add a minute or two. The smallest plants run for 10 to 20 minutes under up to 48 faults, so that windows fill and misses age out, and half of them have steady loss.
The last 73 s have no fault, but loss and noise may last to the end, and then no return is judged. Besides the audit's rules, these are checked as they happen, by code
that shares no logic with the protocol or the report:

| failure | means |
|---|---|
| `late`, `duplicate`, `reordered`, `altered`, `false_receipt` | as in the audit, for the standby too, and across restarts of either controller |
| `unsynced` | fewer than two disks had synced a reading or receipt at the instant of its hand-over |
| `backdated` | a hand-over was checked against an old clock reading |
| `unfenced` | a valve took a command from a controller that another had replaced there |
| `shared_window` | `window`, over the commands of both controllers to one valve |
| `serial_reused`, `unsealed` | two messages of a flow share a serial, or a frame has no tag |
| `history_gap` | an answer lacks an acknowledged row, and does not say that it may be incomplete |
| `history_needless_warning` | an answer says so after 10 calm seconds, though no two disks were lost before repair and it is within the retention |
| `history_needless_warning`, of a valve | an answer says that it forgot fail-safe actions, though it has had no more than 12, and had time to report each before any restart |
| `history_lacks_fail_safe` | an answer lacks a firing of a valve that has had time to report, and does not warn. "Time" is receipts in nine steps of 5 s since its last firing or start |
| `history_endless_warning` | two were lost, and an answer says so about rows from after the repair |
| `single_copy`, `no_copy` | a disk was lost or trimmed, and at the end an acknowledged row within the retention is on only one, or on none |
| `history_order`, `history_altered`, `history_time`, `history_unanswered` | rows repeat, are out of order, were never sent, or state a wrong sample time; or no answer came |
| `stuck` | a flow lost nothing before the faults, and carries nothing 60 s after them |
| `not_readmitted` | a flow has a path and budget left, and is not admitted within 60 s of the last fault, for 10 s running |
| `stale_cause` | 60 s after the last fault, a mark still blames the gateways |
| `crash` | an invariant broke in a node, or a node kept asking to be woken at once |

A flow **has a path** if three runs of the trial without its faults and heavy flows all hold it from 25 s on, with at most half the misses that its q
allows. If a standby ends with most of the valves, it has them in those runs too, since it commands them all at one instant. It **has budget left** if the most that a careful controller could charge it (`swarm/owed_budget.cpp`) leaves enough for another
outage. If the primary may have taken over a standby's account, each of a sensor's outages is charged as for whichever of the two it cost more, or with all that either missed. For a valve, the primary is then believed when it says `budget_spent`. A flow that is `shed` is only
counted, as `flows_still_shed`, up to as many as a run without faults sheds of its priority or a higher one.

The swarm excuses four of the promises' [limits](../docs/promises.md#limits). Which trials they apply to depends on the faults drawn
(`swarm/limits_of_promises.cpp`, `lost_stores.cpp`) and on who has heard whom (`rollback_witnesses.cpp`):

- When two gateways lose their disks without 10 calm seconds between, both copies of a row may be lost. Damage counts as a lost disk, and so does leaving the lists for good. A return undoes that, unless the plant was left with no store of its own. An answer for just the time of such a row must then warn, as for one that was trimmed.
- It need not warn if the row went with a rollback in place, or with a gateway that came and went, no running gateway has it, and no witness is left: no gateway or commanding controller, restarted or not, that heard that store for 2 s in its later state.
- A sensor that breaks its `min_period_ms` while it can't be heard spends any budget before a controller could know. While
  another fault holds and none of the excess has arrived, for 2 s at most, its `window` counts one miss for each declared period.
  Cases are counted as `windows_overdrawn_by_excess`.
- A controller that is not running promises nothing. The record then marks its flows degraded, and the commands that it did not send are no `bad_record`.
  `bad_state` and `flicker` are checked in each life of either controller, and `undecided` 60 s after the last fault.

### Results

These are of 2,000 seeds, 1,500,001 to 1,502,000, on the unplanned mesh, with the controller of commit c62ff7ae. None hands over anything late, twice, altered, out of order or
unsynced, obeys a fenced controller, repeats a nonce, gives a wrong warning of lost rows, or breaks a rule of the audit that is not excused above.
The swarm prints how many trials put each rule on warnings to the test:

| tally | an answer | trials |
|---|---|---|
| `trials_owing_a_warning` | lacked an acknowledged row within the retention | 600 |
| `trials_excused_unwitnessed` | did so with no warning, for want of a witness | 6 |
| `trials_owing_whole` | had to be whole, and no two disks were lost | 1,329 |
| `trials_owing_whole_blackout` | the same, in a trial with a blackout of all gateways | 382 |
| `trials_owing_whole_later` | had to be whole about the time after two lost disks | 537 |

**In 27 seeds, some flow is not back within 60 s:** 23 as `not_readmitted`, and four as `stuck`. In four of them, assumed misses keep it out. Smaller batches have failed as often as one seed in 33.
**On the planned mesh, 12 of 336 seeds fail so** (those from 1,000,000 to 1,000,429 that drew it, at 715cac7a): ten as `not_readmitted` and two as `stuck`. None breaks another rule.
None of the 40 seeds among the tests is one, but any change of behaviour draws new luck.

Losing most gateways' disks and the controller together [spends every budget](../docs/promises.md#across-restarts-takeovers-and-splits), so no return is owed there until 2,000 messages have followed the last fault of a gateway or controller.

### Planted bugs

`tests/swarm/planted` builds the swarm with one line of the product changed, and expects the failure. The product has no
switch for them. When such a line is reworded, its test fails until `CMakeLists.txt` there has the new wording.

| bug | caught as |
|---|---|
| acknowledge after one disk | `unsynced` |
| skip the deadline check | `late` |
| use a flow's serials again after a restart | `serial_reused` |
| overlook a rollback that a witness shows; keep quiet about a loss on record | `history_gap` |
| take a restart for a lost disk | `history_needless_warning` |
| warn of a loss at every date | `history_endless_warning` |
| ignore a valve's note of unreported actions | `history_lacks_fail_safe` |

## When one gateway dies

`build/bin/measure_failover PLANT SCENARIO [SEED...]` runs a scenario past its first `power_off`, and judges the seeds together. The aim
is that 95% of the dead gateway's flows that have another feasible path and budget left are admitted 5 s after its death, and that no
message that another gateway heard misses in replication.

| term | means |
|---|---|
| the gateway's flows | admitted at its death, and their last messages mostly came through it |
| another feasible path | in two of three runs with that gateway off from the start, q of the flow's messages in the same 20 s are on time, whatever its state. A router that carries little without the gateway makes few flows count, so the share of all is given too |
| budget left | as in the swarm, by the measure's own count of misses |
| missed in replication | it missed after waiting for anything but two living disks and the wires. Those whose deadline passed during a sync are counted apart |

| plant, scenario, seeds | the gateway's flows | admitted 5 s later | with a path and budget | of those, admitted 5 s later | and until 20 s | missed in replication, in a sync, of |
|---|---|---|---|---|---|---|
| `pilot`, `crash-in-alarm`, 1 to 5 | 127 | 127 | 122 | 100% | 91.8% | 0, 0, 34,374 |
| `pilot`, `herd`, 1 to 5 | 85 | 80 | 65 | 95.4% | 93.8% | 0, 0, 17,090 |

Both rows are tests. **Over 24 seeds of `herd`, only about 85% are back in time,** where the unplanned mesh has 98%. The only way out of that cell is one link of about 0 dB.
A run that breaks a rule of the swarm's ledger always fails.

## Details that the manual leaves out

Seeds from 1,000,000 on may also give devices old files.
Seeds from 3,000,000 on have disks that pack, under a limit of size within which every row fits once it is packed. So the usual rules judge a row that goes for size. Where no disk is lost, reads also fail for up to 4 s.
The simulator packs only sizes, and no trial fills its limit. `RealStores` does both on real stores.

| failure | means |
|---|---|
| `unsynced`, `backdated` | a message was handed over before two disks had synced it, or against an old clock reading |
| `unfenced`, `shared_window` | a valve obeyed a replaced controller, or two controllers together overdrew its window |
| `serial_reused`, `unsealed` | two messages of a flow share a serial, a frame has no tag, or more frames share tags than chance explains |
| `history_...`, `single_copy`, `no_copy` | history is wrong, lacks a row without warning or warns needlessly, or a row was not repaired |
| `stuck`, `not_readmitted`, `stale_cause` | 60 s after the faults, a flow with a path and budget is not back, or its mark still blames the gateways |
| `crash` | an invariant broke |
