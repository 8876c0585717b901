# What became of the testers' leads

The first testers left 45 leads, most from reading f5a17a5. A later tester, a model, went through them at 2101d58.
Trials are on the real programs unless they say `sim`. "Fixed earlier" rests on the journal and the code, and was not tried again unless a count is given.
A find's own file says whether it has been fixed.

## Storage

| lead | outcome |
|---|---|
| A zeroed `user_version` makes a gateway exit | Fixed earlier: [bugs/going-back-revives-revoked-device.md](bugs/going-back-revives-revoked-device.md) |
| G2's 10 s on a large store, and from a donor that was just refilled | Held. Ten minutes of 64-byte readings from 18 sensors at 25 ms made stores of 47 MiB. Four disks were emptied in turn, 5 s apart, and each was refilled in 2.1 s, with no doubt on record. A store of gigabytes was not tried. The order of refilled rows: [bugs/refilled-disk-drops-newest-rows-first.md](bugs/refilled-disk-drops-newest-rows-first.md) |
| With four or more gateways, an offer may pass 16 MiB | Not tried: it needs a far longer history than there was time for. An offer is still one message |
| A hung disk counts as a keeper | Fixed earlier: [bugs/hung-disk-counts-as-keeper.md](bugs/hung-disk-counts-as-keeper.md) |
| A segment's note with a bad CRC is dropped in silence | Fixed earlier: [bugs/damaged-tail-no-warning.md](bugs/damaged-tail-no-warning.md) |
| A row's interval after drift | Held. With clocks of 1,000 ppm, on a weak line of four sensors for five minutes, all 639 intervals covered their sampling, by 2.5 ms at least. The cause was mended in [bugs/K7-deaf-sensor.md](bugs/K7-deaf-sensor.md) |
| A refusal calls the gateway "device 0" | Fixed earlier: [bugs/refusal-names-device-0.md](bugs/refusal-names-device-0.md). The 65th commander's refusal names it |
| The store's use of SQLite | Held in part. The opening, syncs, locks, rollback and kept log were read against what the tester knows of SQLite, not against its pages, and nothing was found. The manual's backup of a store under load passed `integrity_check` 3 times of 3, and cost no sync. No power was cut |

## Operator

| lead | outcome |
|---|---|
| `restart` says "it is not running" in mid-restart | Fixed earlier: [bugs/overlapping-restarts.md](bugs/overlapping-restarts.md) |
| `--revoke` refuses another letter case, or a client that is newer than the backup | Fixed earlier: [bugs/revoke-needs-exact-folder.md](bugs/revoke-needs-exact-folder.md) |
| Under `run`, `restart` starts the old program | Fixed earlier: [bugs/restart-under-run-keeps-old-program.md](bugs/restart-under-run-keeps-old-program.md) |
| `disk` is moved out of a backup, and a stray file stops `apply` | Fixed earlier: [bugs/provision-guts-backup-beside-gateway.md](bugs/provision-guts-backup-beside-gateway.md), [bugs/stray-file-stops-apply-and-run.md](bugs/stray-file-stops-apply-and-run.md) |
| `numbering.json` is missing | Fixed earlier: [bugs/missing-numbering-mislabels-history.md](bugs/missing-numbering-mislabels-history.md) |
| A failed `credential` blocks its name | Fixed: [bugs/revoke-needs-exact-folder.md](bugs/revoke-needs-exact-folder.md), [bugs/half-made-client.md](bugs/half-made-client.md) |
| The Debian package and its unit | Held in part. `systemd-analyze verify` has no complaint. The unit's commands ran as an unprivileged user, with no capabilities and no environment: 5 reloads of 5 (one as root), a stop and a start. Not tried: the package, and the unit under systemd itself, with its sandbox |

## Record

| lead | outcome |
|---|---|
| `budget_spent` after controllers restart | Fixed earlier: [bugs/left-open-added-again.md](bugs/left-open-added-again.md), [bugs/clean-restarts-spend-sensor-budget.md](bugs/clean-restarts-spend-sensor-budget.md), which says what is left |
| `take_over` is ignored by a controller that believes that it has the valve | Fixed earlier: [bugs/modbus-refused-write-takes-valve-later.md](bugs/modbus-refused-write-takes-valve-later.md) |
| The testers' own check judges no S3, S5, S9, S10, S12 or L7 | Not tried, and still so. It is a gap in that check, and no behaviour of the product |

## Library

| lead | outcome |
|---|---|
| A pending slow flow beside a fast one hears its state late | Held. Of 7 slow flows (a minute to a day), 6 heard of their admission within 2 s, and one after 26 s. All heard of the controller's stop within about 3 s. The promise is a minute |
| A 1 Hz flow whose readings are all late is readmitted | Fixed earlier: [bugs/slow-flow-readmitted-between-misses.md](bugs/slow-flow-readmitted-between-misses.md). In 120 s of late readings, flows of 1 s and 2 s stayed marked. One of 5 s was readmitted once, for 3 s, between its first and second loss, as that rule allows |
| A checkpoint of over 4,096 bytes | Fixed earlier: [bugs/large-checkpoint-refused.md](bugs/large-checkpoint-refused.md) |
| A D above 4 s with the old pair | **A find**, minor: [bugs/long-deadline-with-old-pair-drops-commands.md](bugs/long-deadline-with-old-pair-drops-commands.md). Every command is dropped for 2 s, until the mark |
| Changing a flow's direction by `propose` | **A find**: [bugs/propose-turns-a-valve-into-a-sensor.md](bugs/propose-turns-a-valve-into-a-sensor.md). No result was dropped, but history gives receipts as readings, and `apply` refuses the unedited files |
| Two standbys race | **A find**, minor: [bugs/two-standbys-both-take-the-valve.md](bugs/two-standbys-both-take-the-valve.md). [The turns](bugs/quick-restart-two-in-charge.md) held in 40 deaths of 40, but failed in 26 of 60 when the dead controller was restarted at once |

## Mesh

| lead | outcome |
|---|---|
| `KeyDoubt` locks out a slow sensor | Held in `sim`. After 12 unheard restarts and then minutes of 70% loss, sensors of 1 s, a minute and an hour were admitted again and lost no later reading, in 48 runs of 48. Reports have had their own doubt since [bugs/slow-valve-unheard-after-lost-command.md](bugs/slow-valve-unheard-after-lost-command.md) |
| A slow valve stays on trial for two periods | **A find**: [bugs/slow-valve-waits-a-period-on-trial.md](bugs/slow-valve-waits-a-period-on-trial.md). 97 s after an outage of 6 s, at a period of 100 s. The manual has the rule, and does not say that it breaks the return within 60 s |
| A daily sensor's restart in another flow's alarm | **Two finds.** [bugs/slow-flow-pays-for-anothers-alarm.md](bugs/slow-flow-pays-for-anothers-alarm.md): two restarts put the calm flow out for 2,000 periods. [bugs/readings-at-power-up-pass-for-an-alarm.md](bugs/readings-at-power-up-pass-for-an-alarm.md), a regression: so do five or six with no alarm at all, if the sensor takes a reading as it starts |
| A gateway scans 1,024 queued commands | Held in `sim`, but slow. Twenty seconds of 2,000, 20,000 and 40,000 commands a second on gateways of one radio took 9, 15 and 24 s on busy cores, and kept every promise. The four plants of the lead were not at hand, and it was not tried live |
| The weak site's starts | Still seen, in `sim`: 2 starts of 80 took over 60 s (78 s and 127 s), and all were admitted. Both were refused as `never_heard` at 45 s, so the letter of the promise held. Why the sensor was unheard for so long was not traced |

## Connectors

| lead | outcome |
|---|---|
| Pipelined Modbus writes | Fixed earlier: [bugs/modbus-pipelined-writes-show-older-value.md](bugs/modbus-pipelined-writes-show-older-value.md) |
| An older `since` erases a mark from the page's past | Fixed earlier, in edbf5d1; no entry of the journal was found for it. Two marks each of a sensor and a valve were the same after their controller had stopped |
| MQTT's random client id | **A find**, minor: [bugs/restarted-mqtt-bridge-is-overtaken.md](bugs/restarted-mqtt-bridge-is-overtaken.md). A reconnection keeps its id and the order (3 of 3). A restart does not |
| Bridges exit with standard error on a full disk | Fixed earlier, by the log of [bugs/full-log-pipe-freezes-gateways.md](bugs/full-log-pipe-freezes-gateways.md). Both served with it on `/dev/full`, and kept running with standard output there too |
| A broker's access list | Still so, and now a known issue: [bugs/mqtt-and-a-brokers-limits.md](bugs/mqtt-and-a-brokers-limits.md). The bridge said "162 messages published, 0 dropped", and none arrived |
| `disk_failed` and `slow_disk`; the 65th commander and Modbus connection; clock steps under a bridge | Held, once each. Both states came and went in `watch` and history, and no flow was marked. The 65th commander was told why, and got in once another was frozen. The 65th connection replaced the unused one, or else the longest silent. Through 7 steps of 5 s or an hour, made with libfaketime, all values stayed `good` and all writes were taken. MQTT's readings keep the old time of day for up to a second after a step |

## Files

| lead | outcome |
|---|---|
| `--fix` drops the byte-order mark | Fixed earlier: [bugs/fix-copies-plant-badly.md](bugs/fix-copies-plant-badly.md) |
| A dangling link makes `--fix` blame the output folder | Fixed earlier: the same |
| `Priority (0-255)` and `Loop ID` are ignored | Fixed earlier: [bugs/rows-above-header-dropped.md](bugs/rows-above-header-dropped.md) |
| A relay's `carried` ignores lost loops | **A find**: [bugs/relay-headroom-ignores-lost-loops.md](bugs/relay-headroom-ignores-lost-loops.md). It was 256 a second, where a loop was lost at 123 |
| `100%` in a `max` cell (a later lead) | As the manual says, but a trap. It means 1, and `check` is silent. `send 42.5` is refused as "over its max of 1", and both bridges call a reading of 45 or 75 a `fault` |

## Where two documents disagreed

These were read, not run.

| lead | outcome |
|---|---|
| An old disk catches up before it answers, or answers with a warning | Still differs. The manual says "with a warning", and only the team's first list of promises says otherwise |
| No stated rate of repair | Fixed earlier: [gateways.md](../docs/gateways.md#repair) has the 8 MiB/s and the 10 s |
| Whether `restart` upgrades a gateway | Fixed earlier: the README and [operations.md](../docs/operations.md#deploying-across-machines) say which releases need a stop |
| How long a reading waits behind a lost one | Fixed earlier: [library.md](../docs/library.md) says 1 s usually, and never past the deadline |
| Whether a running store may be copied | Fixed earlier: both pages allow only SQLite's backup |
| `sim`'s exit status 3 | Fixed earlier: [files.md](../docs/files.md#records) has it |
