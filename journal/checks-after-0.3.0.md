# Checks after 0.3.0, and their open leads

The testers were models that wrote none of the code. They used the real programs, as separate processes. Each find has its file in [bugs](bugs/).

| part | commit | finds | what held |
|---|---|---|---|
| clients' records against each promise | 2f959196 | 9 | 14 runs with 3 to 5 gateways and 1,014,606 messages: no overdrawn window, and nothing late, doubled, altered or reordered. All 501,295 acknowledged rows ended on two disks |
| libraries and bridges | 2f959196 | 19 | 6 runs with 304 faults, among them partitions, clock steps, slow disks and renewals, with MQTT over TLS |
| disks, restores and upgrades | 2f959196 | 12 | 83 power cuts that dropped unsynced writes, on ext4 and XFS, lost none of 3,563 readings. Stores of 1.8 GB restarted and refilled |
| the fixes to stores and gateways' changes | f5c1d670 | 5, of which 3 were new | kills in each stage of a change |
| the fixes to valves, values and clients | 52bef8e2 | 8, of which 7 were new | clients and stores of 0.3.0 |
| the fixes to keys and held-back rows | d14c2921 | 5, of which 3 were new | |
| the fixes to the mesh and to standbys | e561e183 | 3, all of which show in 0.3.0 too | 5 runs with 293,628 messages: no rule on loss, late hand-over, duplicates, order, windows, fences or history broke. But S7 did (pending for 11 to 19 s), and so did D3 (late results) and S11 (3 flows did not return), those two mostly in 3 runs on a starved host |

## Leads that may be a loss or a wrong answer

All but the first two come from reading.

- When every gateway is restored, a device that was revoked since is served again until the next `apply` (seen once).
- A label that is too long is now cut otherwise than in 0.3.0 if the cut falls inside a letter (seen once). Devices' old files may then count as outdated.
- A slow wire dates readings too early, so losses just after an admission may go uncharged (`ReadingFlow::skip_to`). [It was so, and is fixed](bugs/slow-wire-left-losses-uncharged.md).
- A gateway that hears late of a replaced transmitter could pass on the old one's serials, and shut the new one out.
- `ValveFlow::settle` looks only at the oldest command, so one with an earlier `issued` may end after D + 1 s.
- A gateway at its size limit that has inherited a small peer's horizon may decline rows, which then stay on one disk. [It did, and is fixed](bugs/inherited-horizon-declines-rows.md).
- A Python reading keeps the state that it had on entering the inbox, so it can be `good` after `events` has given a mark.
- With `--disk`, a hang of the folder's disk may stop a sound store, through `store.mark`. [It did, and is fixed](bugs/store-waits-for-its-folders-disk.md).

## Leads that may stop a loop

- With some wires cut for good, a valve got nothing for up to 13 s, in 2 of 21 drawn cases. [Tried again](valve-ownership.md#wires-that-are-cut-for-good), it is under 1.5 s.
- A new plant on which only two of four gateways had ever run delivered nothing for 115 s (seen once).
- A plant of four gateways confirmed no `send` in its first 90 s (seen once; two rigs may have shared a port).
- A gateway with a shorter history fetches and discards its peers' older rows at every start.
- 0.3.0's `apply` lets a device with over 128 flows through, and `run` now refuses such a plant.

Nobody has tried Btrfs, torn sectors, large plants live under faults, or an ousted controller against an upgraded fence.

## From 726987eb on

Six testers, all models, wrote none of the code. Three made 30 finds at 726987eb, and three more made 25 against the fixes, about half of them regressions. Those that were worked on have files in [bugs](bugs/).

| commits | fault runs | messages | broken in the record |
|---|---|---|---|
| 726987eb | 18 | 967,362 | Flows pending for up to 43 s, late results and marks, and an earlier controller obeyed |
| f85e3945 and 03615625 | 10 | 569,374 | 28 results over 50 ms late on stalling cores, and nine status rows missing after one pause of a controller. Neither is traced. Later, 18 pauses of 0.5 to 35 s on a small plant, half of them beside a standby, lost none of 86 changes. [Nor did 14 simulated ones](silent-controllers.md) |

In neither was a reading lost, late, repeated or out of order, or a window overdrawn. The hosts were busy.

On draw 22 of the scoreboard, most of these fixes together took `hall` from 0.976 to 0.988, and `skid` from 0.905 to 0.861, with its priority 0 from 0.972 to 0.921. [That fall was chance](skid-on-draw-22.md), as far as eight seeds can tell.
On the whole of draw 21, 03615625 has a mean share of 0.872, 0.970 for priority 0 and 0.785 of the loops. Before these fixes it had 0.859, 0.963 and 0.748.
