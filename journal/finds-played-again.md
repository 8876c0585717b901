# The testers' scripts, played again

All 202 scripts of earlier finds were played on 6e4052f7, on a busy host. 187 did not show their bug, 5 showed, and 10 could not be tried.
A model that had written none of the code traced those 15, and found no relapse. It read the tests below, but did not run them. Each new play is one run on 6e4052f7, unless its row says otherwise.

| Script | Why | Does a test play it as strictly? |
|---|---|---|
| **Showed (5)** | | |
| `known-k16-stale-good-after-broker-stall` | A listed known issue: 10 old readings | Nearly, with a stall of 2 s for 4 s: `test_no_reading_that_a_stalled_broker_held_says_good` |
| `K11a-over-rate-unheard` | A listed limit: 163 misses, where it first had 173 | Yes: `Budgets.LimitASensorOverItsRate*` |
| `K11c-late-controller-window` | A limit in the promises: 34 misses, as at first | Yes: `Budgets.LimitAControllerThatStalls*` |
| `page-splits-dead-repeater-into-alarms` | Twice there was one alarm, but it blamed a sound sensor. Its reason suspects the repeater. That fits [the limit](bugs/page-splits-dead-repeater-into-alarms.md) where the others go through that sensor; their paths were not checked | Partly. `Observers.LimitTheOnlyDeviceBehind*` has no devices behind the one that is blamed |
| `refilled-disk-drops-newest-rows-first` | [The stores trim while it reads](bugs/refilled-disk-drops-newest-rows-first.md). With the devices stopped first, it counts 0 for 98. Another try never filled the stores | For one disk of the three: `Retention.ARefilledDiskDropsItsOldestRowsFirst` |
| **Not tried (10)** | | |
| `restarted-valve-obeys-twice` | `apply` now asks for `--files-copied`. With that, and still the old file, none of 395 commands came twice in 5 restarts | Yes: `Commands.AreNotHandedOverAgainAfterARestartWhatever*` |
| `refill-takes-over-ten-seconds` | The script was at fault: a device may no longer have 120 valves. With them on ten devices, [it does not show](bugs/refill-takes-over-ten-seconds.md), on 1f756eb5 | **No.** `Repair.RecentPagesShareTheirSyncs` shows the fix on a small store, and not 230 MB in 10 s |
| `headroom-ignores-lasting-conditions` | `plan` rightly says that no alarm is carried, and the script fails on that null | Partly. `test_no_alarm_is_carried_under_a_loss_that_stops_it` does not read each gateway's headroom |
| `new-transmitter-hidden-in-history` | Used serials are now refused from the first report, and the flow is marked `boot_counter`. Played again, one reading was handed over, and history had it | Yes: `UsedSerials.*` |
| `dead-valve-jams-its-path` | **Still not tried live.** The sensor was not admitted in time in three more runs, nor on 0.3.0, and the reports that were read call the machine too busy. In `sim` it shows on none of 20 seeds | Looser. `test_valves_that_have_lost_power` bounds only the mean cost of 40 seeds |
| `refused-sensor-gets-priority-0-shed` | Probably the busy host. Played again unchanged, none of 3 plants shed it, nor any of 20 seeds in `sim` | Looser. `test_a_refused_sensor_on_a_narrow_band` bounds the mean cost of 20 seeds, and would allow a brief shedding |
| `two-restored-gateways-obey-revoked-client` | The two now serve nobody until the third is back. The revoked client was turned away both before and after that | Yes: `RestoredPair.ServesNobodyAndSaysWhy` |
| `full-disk-then-silent-loss` | A gateway now reserves room, so a briefly full disk trims nothing. Without the wait for a trim, none of 2,314 readings was lost | In two parts, with a trim: `Retention.OneDisksTrimIsOnly*` and `ANewDiskIsWholeIfOnePeer*` |
| `bad-disk-stops-gateway` | It waits for the boot counter's file to change, but frames no longer raise it. In two runs, the gateway outlived 110,000 and 84,000 commands on a failing disk. Both broke the script's limit of 0.35 s without a reading, and so did the control. The second had 29 such gaps to the control's 5, all in the first 65 s, while other plants shared its core. [Played again](bugs/bad-disk-stops-gateway.md) on 1f756eb5, there was no such gap | Only the counter: `ReservedCount.OutlivesAFailingDisk` and `WaitsForNoDisk*` |
| `wrong-clock-wipes-disk-at-restart` | [libfaketime stops the gateway's timers](bugs/wrong-clock-wipes-disk-at-restart.md). With only the time of day shifted, none of 10,219 readings was lost | Yes: `OneWrongClock.WipesNothingBeforeItHasHeardThePeers` |

## Again at 2055c801

All 202 were played once more, on a busy host. 189 did not show their bug, 3 showed, and 10 could not be tried.

- **Showed, as above:** `K11a-over-rate-unheard` (168 misses), `K11c-late-controller-window` (34) and `page-splits-dead-repeater-into-alarms`.
- **No longer showed:** `known-k16-stale-good-after-broker-stall` and `refilled-disk-drops-newest-rows-first`. `dead-valve-jams-its-path` and `refused-sensor-gets-priority-0-shed` could be tried this time, and did not show.
- **Not tried, as above:** the other eight. Adapted copies of `refill-takes-over-ten-seconds` (9.1 and 9.4 s) and `bad-disk-stops-gateway` (no gap over 0.2 s) showed no bug on 1f756eb5.

| Newly not tried | Why |
|---|---|
| `revoked-says-so-but-no-gateway-knows` | Its plant carries no readings, in three runs of three. It starts every gateway from a copy, and those now [serve nobody until `renew`](bugs/restored-gateways-serve-a-revoked-client.md). That cause comes from reading. `test_a_folder_that_run_has_left_behind_confirms_no_revocation` plays the bug |
| `two-replaced-gateways-lose-silently` | Twice, its set-up waited in vain for GW-2 to hear a device itself, which was not traced. In a third run, the attempt that ended in time lost 138 readings with two disks, and history warned of it |

## Again at 8840927f and ccb803dc

Only 125 of the 208 were played, once each, on a busy host: 103 at 8840927f, and at ccb803dc, which has packed stores, 21 on storage and `quick-start-loses-routes`. 100 did not show their bug, 4 showed, and 21 could not be tried. None is a relapse.
Not played: those on files, the mesh and the check from outside, and most of 0.3.0's on access, the operator and the record, with five on storage. The tests below were found by their names, and not run for this.

| Script | Why | Does a test play it? |
|---|---|---|
| **Showed (4)** | | |
| `K11a-over-rate-unheard`, `K11c-late-controller-window`, `page-splits-dead-repeater-into-alarms` | As above | As above |
| `watchdog-put-off-by-change` | It fired after 16.60 s, against a limit of 15.85 s from before the default watchdog grew by 1 s | `Watchdog.IsNotPutOffByAChangeAfterTheLastCommand` |
| **Not tried (21)** | | |
| Seven that write by Modbus | `--allow-writes` now needs a word order. With `--high-word-first`, none showed | |
| `send-take-over-strands-valve` | It looks for the valve's return after `send` has ended, and that now comes sooner. Counted from the start, none of 12 turns stranded it | `Handover.ToAnOperatorAndBack*` |
| `mqtt-states-old-terms-of-valve` | Twice `apply` refused the shorter deadline, at least once for the valve's bound. It did not show in a third run | |
| `apply-clock-relabels-history`, `last-value-takes-new-units`, `old-file-readings-get-new-units` | A flow's units can no longer change | `test_no_command_gives_a_flow_other_units`, and `Start.LeavesOutAValueInFormerUnits` for old rows |
| `history-calls-old-faults-good` | Simulated sensors now keep within their limits, so it probably gets no fault | In part: `Start.JudgesAValueSoundByTheLimitsOfItsTime` |
| `going-back-revives-revoked-device`, `upgrade-steps-leave-controllers-deaf`, `cut-off-gateway-stalls-history` | The host had no build of 904b622, and no `nft` | |
| `full-disk-then-silent-loss`, `two-restored-gateways-obey-revoked-client`, `bad-disk-stops-gateway`, `wrong-clock-wipes-disk-at-restart`, `refill-takes-over-ten-seconds` | As above | As above |

`make demo` passed at ccb803dc. The tutorial's commands, and `examples/python/pressure_loop.py`, worked from the unpacked package of 8840927f. The pages of `view` were not opened.

## All 208, at 964fd8ae

A model played each once, eight at a time on a busy host, with `nft` and builds of 904b622 and bb34710. 172 did not show their bug, 6 showed, and 30 could not be tried as they are.
Of those 30, 25 were then played in adapted copies, and a test plays the other 5. The tests that are named were read.
**Two faults came out:** `apply-silences-bystander` was never cured, and a copy of `refill-takes-over-ten-seconds` is over its limit.

| Showed (6) | Why |
|---|---|
| `apply-silences-bystander` | **Still open.** [Its fix](mesh-plan-delivery.md#the-bystander) had only been tried in a story. It is a known issue again |
| `K11a-over-rate-unheard` (169), `K11c-late-controller-window` (34), `page-splits-dead-repeater-into-alarms` | Limits, as above |
| `watchdog-put-off-by-change` | 16.60 s, as above. That is within the longer default, and `Watchdog.IsNotPutOffByAChangeAfterTheLastCommand` expects the exact time |
| `upgrade-steps-leave-controllers-deaf` | It looks for the words "To upgrade, stop" in the changelog. The third step stops the clients, and the gateway names an old one's version |

| Not tried as they are (30) | What stops them | The copy | Shows? |
|---|---|---|---|
| Nine that write by Modbus | A word order is needed | `--high-word-first`. One also skips fail-safe rows. Two more that had passed were played so too | No |
| `restarted-valve-obeys-twice` | `apply` waits for the valve's longer watchdog | A long `watchdog_ms` from the start | No: 0 of 393 |
| `headroom-ignores-lasting-conditions` | No alarm is carried, which is null | Takes the null | No |
| `new-limits-rewrite-historys-quality` | Units can't change | `--same-units` | No, but its sensors now keep within their limits. `ChangingValues.*` plays the faults |
| `new-transmitter-hidden-in-history` | Used serials are refused | Goes on if the flow is marked for that | No: history had all 4 |
| `two-restored-gateways-obey-revoked-client` | The two serve nobody | Sends before and after the third's return | No |
| `revoked-says-so-but-no-gateway-knows` | Copied gateways wait for `renew` | Runs `renew` | No |
| `full-disk-then-silent-loss` | A briefly full disk trims nothing | Waits for no trim | No: 0 of 1,696 |
| `bad-disk-stops-gateway` | Frames no longer raise the boot counter | Watches 173 s | No: 0.2 s. At 0c33504d, on crowded cores, one gap had 0.4 s, against a limit of 0.35 |
| `wrong-clock-wipes-disk-at-restart` | libfaketime stops timers | Shifts only the time of day | No |
| `send-take-over-strands-valve` | The valve is back before `send` ends | Counts from the start | No: 0 of 12 |
| `deaf-sensor-drifts-into-lateness` | Its six plants can draw the same port, we think | Draws each port once | No: 0 of 6 |
| `damaged-index-hides-rows` | Stores have no index now | Zeroes a sector of a large entry | No. `DamagedPack.*` plays that too |
| `clock-set-right-wipes-new-rows`, `slow-disk-stalls-history` | Packed stores stay under the size that they wait for | Wait as long as that used to take | No |
| `refilled-disk-drops-newest-rows-first` | The same | A limit of 1 MiB, more readings, and devices stopped before the export | No |
| `refill-takes-over-ten-seconds` | The same, and too many valves on a device | Ten devices, and 90 s of commands | **Yes:** [13.1 s](bugs/refill-takes-over-ten-seconds.md) |
| `provision-backdates-units`, `apply-clock-relabels-history`, `last-value-takes-new-units`, `old-file-readings-get-new-units`, `history-calls-old-faults-good` | Units can't change, and simulated sensors have no faults | None | `test_no_command_gives_a_flow_other_units` plays the refusals. `ChangingValues.*` changes units and limits under wrong clocks and old files, and checks each value and fault in history, MQTT and Modbus. It does not read the page |

149 of the scripts had been played at 0c33504d too. There `restart-with-many-readers` showed while its four cores ran many other plants. At 964fd8ae it lost one message in six restarts, and no promise.
`cut-off-gateway-stalls-history` passed with 5 s and then 15 s, against a limit of 20 s. That spread was not traced.
