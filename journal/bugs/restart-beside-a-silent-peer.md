# A restart beside a silent peer stopped the plant for a second

**Found by** a tester, a model, at ae979996. It came with [restarts that overlap](../restarts-that-overlap.md), and was never released.
One gateway of three was silent, or a plant of two had a frozen standby. In 12 restarts of 12 the valve was marked, and sensors lost 6 to 13 readings in a row, while `restart` printed 26 to 52 ms away.
With two sound gateways, sensors at 50 ms lost 3 to 6 readings in each restart, and were marked in 3 runs of 3.

**Cause.** The new program waited up to a second for its links, on the assumption that the deputy served meanwhile. But a deputy has no disk, so with fewer than two working peers it can store nothing.
The time away began only after that wait.

**Fix.** Each answer of the deputy says since when it has reached fewer than two disks. The new program asks every 20 ms while it waits, and takes over at once if so. The time away counts from then.

| the tester's scripts, one run each on a busy machine | marks | readings lost in a row | time away |
|---|---|---|---|
| a silent peer, 3 restarts | 0 | up to 3 | 127 to 172 ms |
| a frozen standby, 1 restart | 0 | up to 1 | 56 ms |
| two sound gateways, 6 restarts | 0 | up to 2 | 62 to 80 ms |

**Cost.** A plant of two gateways has no overlap, as on 0.4.0: its links are made, and the radios' clock is read, while nobody serves. That was not measured on a large plant.

**Still open.** Such a deputy drops the readings that it hears while the new program loads, though some have time left. It would have to pass them on in its place. That was not tried.

**Tests.** `Deputy.IsNotLeftToServeWithoutTwoDisks`, and `test_it_counts_as_away_while_its_deputy_reaches_one_disk`, which saw 27 ms of 4 s before the fix.
`test_the_new_program_has_its_links_before_its_deputy_gives_any_up` used a frozen peer to prolong the wait, which is this bug. It now uses a frozen standby beside two sound peers.
