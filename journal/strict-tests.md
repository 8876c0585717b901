# Making the tests strict again

A model's review of 2f959196 against bb34710 found expected failures that pass on anything, assertions that had become filters, excused seeds, deleted tests and seven loosened checkers. Another model, which had written none of them, did what follows.

## Expected failures

`unittest.expectedFailure` passes on a crash, a failed set-up or a broken promise. `EXPECT_NONFATAL_FAILURE` covers one comparison, but has no floor. `expect_known_issue` replaces both, and can't be called without a floor.

| way to expect a bug that only some seeds show | verdict |
|---|---|
| Pin one seed | Any change of a frame draws all seeds anew, and the bug then looks fixed |
| Search for the first seed that shows it, skipping odd ones | What there was. It hid [a worse bug](bugs/relays-crash-is-never-repaired.md), and later seeds never ran |
| Play a fixed range whole, assert on every run, limit how many are wrong and how badly, and search on only if none is | Chosen: `expect_on_some_seeds` |

Floors of tests without chance are the present result, or within a fifth of it. Those of seeded tests leave room for a new draw. These results are of the mesh of 0.3.0:

| test | result | floor |
|---|---|---|
| a valve in a lower alarm | marked on 2 seeds of 50, and on 16 with two channels; least share 0.68 | 7 of 45, 7 of 10; 0.3 |
| dead valves | 2 of 45 at 0.96 or less; 0.93 | 4 of 40; 0.7 |
| a loaded relay's crash | not repaired on 2 of 40; 0.40 | 6 of 40; 0.1 |
| priority 3 outlasts 2 | 8 of 20; a lead of 0.62 | 14 of 20; 0.9 |
| priority 3 on drawn plants | 1 of 90; a cost of 0.14 | 6 of 50; 0.5 |
| `time-source-loop` | 1 of 20; valves 0.896 | none of the first 20; later ones 0.49 |
| `long-absent-root` | 8 of 20; 0.992 | 14 of 20; 0.98 |
| `priority0-overload` | 5 of 20 under half; 0.47 | 12 of 20; 0.4 |
| a returned gateway | no cell on 2 of 6, and on 5 if it is new; 0.085 | 0.05, which the other cells keep |
| half a hall restarts | 0.448 | 0.25 |
| the pilot on one channel | 0.894 | 0.7 |
| seven swarm seeds | 4 fail | 4, only as `not_readmitted`, with one of three causes |
| `herd` on 24 seeds | 86.6% back in 5 s | 75% |

**Two first floors were wrong,** being set from too few seeds. They failed once the mesh had [its way back](mesh-way-back.md), so the mesh before it was played on more.
On two channels, priority 3 had under 0.1 on 2 seeds of 172 there too. That guard holds again only on its original seed, with 0.05 on each other and 0.2 on the mean.
In `time-source-loop`, a valve stayed marked on 1 seed of about 220 before the change, and 1 of about 210 after. That is worse than the known issue said. Its first 20 seeds pass now, and are strict again.

Swarm seed 547 is back, and passes. `FarFlows` again allows no readmission: there was none in 260 futures. `RationInAQuietPlant` asserts on all 300 seeds, with no filter.
`Marks`' loss of two frames in three stays: each message goes three times, so that loses the 30% of messages that the test is about, and a second test keeps 30% of frames.

## Restored tests

| was | is |
|---|---|
| Random frames against whole nodes | `tests/garbled`. It is linked with hop tags that are all 0, so garbled frames and acknowledgements reach a running mesh. 600 runs found no crash and no changed message |
| The queue's accounting and order | `data_plane/queue_test.cpp` |
| Unique nonces | Hop tags are CMAC and have none. The life clock does that job, so `LifeClocks` checks that no two nodes or starts share one, with old and empty disks |
| Loops leave and return whole | `LoopsOnAPathWithRoomForSome`. With each flow on a device of its own, paths differ, and 2 loops of 8 were carried in part |
| Modbus, never stale with held receipts | `ProcessImage.AValveThatIsWritten*`, since nothing can force bundles on a live plant |
| The regression's overload is one | Asserted again, of Punctual's own share and of the baseline's figure |
| `LongCommands` searched 500 seeds | Played once on all 500, with a share of 1 on each. The test keeps its 70, where the plain one had 20 |

The first five each failed with one line of the product made wrong.

## The seven checkers

| checker | verdict |
|---|---|
| `history_checker` excuses unwitnessed rollbacks | Justified. The fault model assumes just that, witnesses are worked out from the wire, and no row that a running gateway has is excused |
| `owed_budget`, 250 ms around a calm sensor's promise | **Tightened.** For a fast sensor it allowed more than the rule for any sensor. It now takes the lesser. Counting what either controller missed in a split is justified: those are real, promised misses |
| `shared_budget` lets a pending primary's commands age the window | Justified. They were sent, and the audit counts them. It also leaves out a standby's unsent ones, which is stricter |
| `recovery_checker` asks calm runs before `stuck` if gateways changed | **Tightened** to trials that end without one of their first gateways. Adding one takes no path away |
| `tag_checker` compares only consecutive frames | **Tightened** to all frames of a run, with an allowance for chance. It now catches the planted bug `shortening_every_tag` |
| `undecided` waits for a paused controller | Justified. A stopped process can decide nothing, and only a pause that reaches the due time moves it |
| `Absence`, a slack of 4 | Justified on the safe side, where the bound is now the true count. The other is **tightened** to one reading for each mark and each end of the absence, which is what it charges |

## Tests that pass by luck, or skip

- **The swarm's fixed seeds.** About one seed in 30 ends in `not_readmitted`, so a new draw fails one of 40 three times in four. It happened at once: after the payloads got labels, seeds 16 and 54115 failed. Only a fix of the mesh's recovery ends that.
- **`failover.herd`** passes because its five seeds are good ones: 3 late flows, against 42 on the next 19. Most are marked `weak_link`, and one seed has 11 as `gateway_lost`. `test_many_seeds.py` now shows it.
- **Changing channels** fails on 1 of 8 other seeds: a far sensor is marked `weak_link` for 2.5 s. **`root-blinks`** passed on 80 of 80. **`priority-inversion`** asserts on 20 seeds what its known issue breaks on 2 of 50.
- **`priority0-overload` on seed 1** asserted what a quarter of all draws fail. That seed is now one of the known issue's twenty, and the plain test of seeds 1 to 8 stays.
- **The two tests of public traces** skipped without files from outside the project. The files are now beside them.
- **Tests that need mounts** still skip where `unshare -rm` is forbidden, since nothing else fills a real disk without root.
- **Missing first states of gateways** on the second checker's seed 9815: that checker does subscribe only after it has connected, and nothing is told again to a new listener. The project's own check is not known to have shown it.
