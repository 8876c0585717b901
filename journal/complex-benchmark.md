# A whole complex in real processes

**Question.** In virtual time, ten [joined areas](joining-areas.md) carry 126,000 messages/s with a wired p99 of 4.3 ms. Do 60 gateway processes with TLS and SQLite, five rooms with standbys and a historian do so on one machine of 32 cores?
The aims, for five minutes: under 0.1% missed, a p99 under 5 ms, no mark in another area when a gateway is killed and an area is cut off, and every acknowledged reading in history.

**Answer.** The load is carried and no acknowledged reading is lost, but **the aims of delay and of misses are missed on one machine**. Its one disk and its cores are both the limit, and through them the areas disturb each other.

## Method

`tools/complex_bench.py run DIR`. A gateway is the real wired side with a model of its mesh, which loses 0.3% of readings and moves a dead gateway's devices after a second.
An area's first gateway has twice the devices of each other, and alarms have from 300 to 700 sensors at 20 readings/s. What a sensor sends follows from the time alone, so a client counts its own misses, those of a killed gateway included.
A delay runs from when a reading is due at its gateway until it is handed over, by the bound that its deadline is checked against. So it needs no common clock, and includes the doubt about the clocks and the wait behind a lost reading, which makes the p99.9 about 55 ms in every run.
The cut-off area's own seconds are left out of the misses. Every store is read back at the end, and `history` is asked for 19 flows of each area.

## Results

One run each on a virtual machine with 32 AMD EPYC cores, unless a range is given. `Stolen` is how long its processors waited for the host's, for each second of the run. Misses and delays are the primaries'.
The killed gateway costs about 4,500 readings, which alone is 0.16% of a 24 s run and 0.013% of the long one.

| areas | messages/s | stores | seconds | stolen, s/s | cores | p50, ms | p99 | missed | historian missed | marks in other areas |
|---|---|---|---|---|---|---|---|---|---|---|
| 3 | 39,800 | disk | 24, three runs | 0.9 to 6.0 | 11 to 12 | 3.6 to 7.2 | 18 to 20 | the kill's | the kill's | not told apart |
| 5 | 63,200 | memory | 24 | 0.1 | 17 | 2.6 | 5.5 | the kill's | the kill's | 0 |
| 10 | 126,400 | disk | 24, three runs | 0.1 to 6.8 | 20 to 23 | 8.9 to 18 | 21 to 63 | 0.16 to 0.44% | 0.16 to 0.82% | not told apart |
| **10** | **126,400** | **disk** | **300** | 3.3 | 21 | **11.5** | **55** | **0.26%** | 0.37% | 4,936, of which 5 in the faults' 44 s |
| 10 | 126,400 | memory | 24; 40 | 1.4; 2.1 | 25; 23 | 5.6; 5.5 | 24; 37 | 0.16%; 0.11% | 0.22%; 0.30% | 103; 401, of which 298 in the faults' 16 s |
| 10, `--linger-ms 4` | 126,400 | memory | 40 | 2.0 | 21 | 4.4 | 17 | 0.10% | 0.10% | 17, none in the faults |
| 10, `--linger-ms 4` | 126,400 | disk | 40 | 0.0 | 20 | 8.8 | 19 | 0.10% | 0.10% | 0 |
| 15 | 191,500 | memory | 24 | 0.1 | 30 | 8.5 | 33 | 0.13% | 4.0% | 693 |
| 15 | 191,500 | disk | 24 | 0.4 | 27 | 19 | 48 | 0.56% | 0.98% | 777 |
| 20 | 252,800 | memory | 24 | 0.0 | 31 | 15 | 76 | 2.4% | 36% | 13,553 |
| 20 | 252,800 | disk | 24, two runs | 0.0; 0.5 | 30 | 44; 59 | 85; 110 | 5.8%; 19% | 14%; 44% | 19,060; 29,485 |

In every run, every reading that was handed over was on two disks, and none was late, repeated or altered: 36.1 million in the long one.
In the 19% run, `history`'s answers lacked 36,977 of 63,082 readings that were on the disks. The benchmark did not yet tell whether those answers said that they were incomplete. It does now, and no later answer has lacked a reading without saying so.

## Where the time goes

The long run:

| stage, ms | p50 | p99 |
|---|---|---|
| into the gateway | 0.2 | 5.6 |
| onto two disks | 8.4 | 39 |
| to the primary | 2.1 | 21 |
| one write to a disk | 3.5 | 16 |

| % of the time | computing | kernel | a write is under way | its loop waits for a core | its loop is idle |
|---|---|---|---|---|---|
| a gateway | 13 | 14 | 99 | 39 | 40 |
| a primary, of two areas | 27 | 9 | | 42 | 22 |
| the historian, of ten threads | 107 | 37 | | 56 | 30 |

**The disk.** Writers that only overwrite 4 KiB and sync get 6,000 syncs/s at 0.16 ms alone, 27,000 at 0.63 ms as 18, and 32,000 at 1.7 ms as 60, where the p99 is 4.4 ms.
A reading waits for the write that is under way and then for its own, so no store could meet 5 ms on this disk while 60 gateways sync all the time.

**The cores.** With the stores in memory, loops wait for a core half of the time, though 8 of 32 are idle on average. A gateway's cost follows its events, not its readings: 0.45 of a core for 2,100 readings/s when it has cores to spare, and 0.2 when it must wait and so does more in each turn.
In its profile, half is the kernel, led by switching and waking, and no function of Punctual's has over 5%. Each batch takes seven messages and three writes.

## What was wrong, and what is next

- The earlier estimate was seven cores for all. It came from gateways that were fed every 40 ms and had no disk. It takes three times that.
- The model alone seemed to cause 35 marks an area for no reason. One lost reading marks a flow whose record is still short. Such marks are now counted apart: 1,266 in the long run.
- Four clients died without a word in the first run of 20 areas in memory. Each store had reserved 1 GB, which is about all that the machine has. With smaller reserves it did not recur.
- **Batches every 4 ms instead of 2 lowered the median too** when cores were short: from 5.5 to 4.4 ms, and the p99 from 37 to 17, in one run each with as much stolen. On an idle machine they add 1 ms. A gap that follows the wait for the disks was [built later, and gained nothing](shared-syncs.md).
- Sealing at common instants, so that one sync serves three batches, saved 15% of the processor in an earlier trial, and pages of 1 KiB 40% of the bytes. Neither was tried here. Thirty thousand syncs a second would still fill this disk.

What is left for machines with disks and cores of their own: does the p99 hold there, do the areas then leave each other alone, and does a power cut lose an acknowledged reading? `setup`, `host` and `judge` run the same benchmark on several.
