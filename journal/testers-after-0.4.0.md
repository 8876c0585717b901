# What testers found after 0.4.0, and their open leads

The testers are models that wrote none of the code. They ran the unchanged programs as separate processes, on a host whose load was 40 to 160 on 32 cores, so they judged no share or timing.
Each find has its file in [bugs](bugs/).

| part | code | what was run | finds |
|---|---|---|---|
| a record of clients' requests | 0.4.0 | 18 runs, 1,151 faults, 1.06 million promised messages | 9 |
| the C++ and Python clients | 0.4.0 | 8 runs, 398 faults, and about 20 directed trials | 11 |
| upgrades, `provision --recover`, the package | 0.4.0 | 14 upgrades, about 25 recoveries, 62 stops and restarts | 7 |
| drills, OPC UA's rights, starved valves | the first fixes | directed trials | 10 |
| stores, carried commands | the first fixes | directed trials | 5 |
| history, valves' states | the first fixes | 7 runs with five followers each | 3 |
| the bridges | 86d791d4 | directed trials with stock clients | 4 |
| the record again; budgets | 86d791d4 | 27 runs, 1,466 faults, 1.16 million promised messages | 5 |
| restores; the second fixes | 86d791d4 | directed trials | 7 |
| the last fixes | 9b377b31 to 91b9c225 | directed trials | 4 |

In no recorded run was a message late, doubled, altered or reordered, a receipt false, or an acknowledged reading lost. Twenty of the last 27 runs broke a lesser rule, mostly history's status or a needless warning.
About half of the finds in the fixes were new bugs of those fixes. Lending idle appointments took six rounds, with [the last](bugs/tiny-budgets-take-trials.md).

## Leads that were seen, and have no script

- With two gateways and one wrong clock, a later fail-safe action stood before an earlier one. With a clock a day behind, paged history repeated a valve's first action.
- A controller that is back within 2.5 s leaves no mark in history. A follower that restarted between two `apply`s printed nothing for 6 s.
- One reading's quality differed between a slice and the whole export. After a controller's pause, a follower had one more `confirmed` than a later query.
- If a valve's own watchdog is shorter than the one in the lists, its unreported action gives no warning after the gateways restart.
- A Python program that sleeps for 2 s with a valve open gets `NotSent` for its next `send`.
- A sensor at 8 ms with a flash of 1.5 s lost 103 readings at the end of a block of serials. They were counted.
- After a `propose`, a `provision` away from the gateways' disks exits with 0, and the gateways ignore its lists.
- A crowded disk refills at about 0.75 MB/s. Repeated read errors grew a store's file to twice its limit.
- Moving a stopped plant's folders by a copy spends every budget. After `--recover` with old stores, the audit trail showed a renewal twice.
- After an upgrade, status history ends on `admitted` while no controller runs. Plain `punctual restart` does not find a gateway that runs from a copied folder.
- An OPC UA subscription with a queue of one now gets every reading, and another subscriber lost readings meanwhile. At D = 20 ms, fewer writes moved their valve than in 0.4.0. Both were on a starved host.

## Leads from reading

- A device that restarts without one of its valves never reports that valve's saved actions. If `on_watchdog` ends the program, the note of an unreported action is cleared.
- In a plant of two gateways, a power cut and one new disk may give no warning of lost commands. Nor may a gateway whose links are reset, and which is then cut off with its controller.
- With five gateways or more, `last_confirmed` could be an older command.
- `comes_after` uses the present deadline, so an edit can change the order of old rows.
- `CheckpointLoss::count` starts again after a total loss, so a standby that ran through two could promise on a refilled budget.
- `MissedReadings::forget_serials` drops runs that a controller does not hold.
- A sensor's long report may find no slot on its planned path, as a valve's did.
- `backup` can save a drill without saying so. A restore that is killed late does not name the changed device files when it is run again.
- A first `scan_history` seems never to end if the same client starts a second.

Nobody ran a real systemd, `dpkg -i`, or the fixes at Marrowind's size.
