# A complex on real machines

## The questions

One machine of 32 cores carries ten areas, but its 60 gateways share one disk and wait for cores, and the wired p99 is 21 to 63 ms where the aim is 5. It also can't drop unsynced writes. So:

1. Do the p99 and the areas' isolation hold when each gateway has its own machine and disk, with a network between them?
2. Does a power cut that drops unsynced writes, at the peak, lose an acknowledged reading?

## The runs

`tools/complex_bench.py` at 9e17e390 ran on 60 virtual machines of two cores, one for each gateway, and four of eight cores for the five rooms, their standbys and the historian. The mesh was modelled. Each figure is one run.

**These were poor machines for a delay of 5 ms.** A round trip took about 2 ms, through a tunnel that uses the machine's own cores. Their hosts took 4% of a gateway's time at the median, over 20% from eight of them, and 6 to 44% of the clients'.

| | 300 s, a gateway killed and an area cut off | 60 s, all 60 gateways lose power twice |
|---|---|---|
| messages a second | 126,400 | 126,400 |
| readings handed over | 36,214,820 | 7,155,948 |
| **of those, on fewer than two disks, or wrong** | **0** | **0** |
| sampled through `history`, and missing | 542,214; 0 | 66,941; 0 |
| missed by the primaries (aim 0.1%) | 2.3% | 18.6%, with the outages |
| missed by the historian | 8.9% | 47% |
| wired delay to a primary, ms: p50, p99 (aim 5) | 7.2, 69 | 8.8, 97 |
| of that, onto two disks | 3.7, 16 | 4.1, 21 |
| and on to the primary | 3.0, 64 | 3.3, 101 |

| % of the time, in the first run | computing | in the kernel | on disk, in another thread | awaiting a core |
|---|---|---|---|---|
| a gateway | 18 | 20 | 74 | 16 |
| a primary, with two areas | 29 | 8 | 0 | 8 |

## The answers

**A power cut lost no acknowledged reading.** Each cut dropped every gateway's unsynced writes at the peak, and left them off for 2 s.

**The p99 is not met, and isolation is not shown.** The tail is between the disks and the controller. One of the clients' machines lost 44% of its time to its host, which may explain it, but the misses were not traced to it.
Areas that had no planned fault got about 14,000 marks. Only 1,656 fell in the 44 s of the planned faults, which is less than their share of the time, so the faults do not seem to be the cause. But the aim was none.

What stands in the way is the disk's thread, which is busy three quarters of the time with a sync for every batch, and hosts that stall. The next run needs machines whose cores are their own.

## Again, with shared syncs

Since those runs, [one sync serves three batches](shared-syncs.md), pages are smaller, and [closed segments are packed](packed-segments.md). All three change what is on a disk when its power goes, and one machine can't drop unsynced writes.
So: does a power cut at the peak still lose no acknowledged reading? One area answers that, on six machines for its gateways and one for its clients.

**It lost none.** At 964fd8ae the area carried 16,400 messages/s for 180 s. All six gateways lost power five times, for 2 s each, and the busiest once more alone, for 5 s.
Of 2,672,636 readings that were handed over, none was on fewer than two disks afterwards, and none was wrong. `history` had all 35,169 that it was asked for.
The primary missed 8.6%; the outages of all six alone are 10 s of the 180, or 5.6 points. Its p99 was 40 ms, on machines of two cores whose gateways waited for a core 18% of the time, so that aim is still not shown.
