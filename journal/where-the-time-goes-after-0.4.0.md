# Where the time goes, after 0.4.0

The job, the method and the limits are those of [the last table](where-the-time-goes.md), which is from before polls, shared syncs and packing. The real processes have [their own](where-the-time-goes-live.md).
Each column is one run of `build/bin/time_spent` on seed 1. "Twice the load" is `full-alarm`, and "loss" a tenth of all frames.

## Before the work on upkeep (ddaa6cf0)

| Marrowind's alarm; radios a gateway | 8 | 8, twice the load | 8, a crash | 2 | 1 | 8, loss | 2, loss |
|---|---|---|---|---|---|---|---|
| promised share (limit 1; 0.85 with one radio) | 0.988 | 0.983 | 0.956 | 0.992 | 0.486 | 0.956 | 0.475 |
| on time, but not promised | 0.8% | 0.8% | 1.9% | 0.4% | 6.5% | 2.0% | 20.5% |
| upkeep's share of the air that is used | 10% | 3% | 11% | 8% | 14% | 14% | 19% |
| **Cold start, s: half of the flows, 90%, the last** | | | | | | | |
| a first message is handed over | 36, 38, 41 | 36, 38, 41 | 36, 38, 41 | 36, 38, 51 | 44, 53, 194 | 36, 38, 40 | 38, 40, 48 |
| the flow is admitted | 40, 41, 68 | 40, 41, 61 | 40, 41, 68 | 40, 41, 65 | 50, 189, 199 | 40, 44, 197 | 42, 90, 197 |
| flows that never are | 0 | 0 | 0 | 0 | 35 | 3 | 66 |
| **A reading with D = 120 ms that arrives, ms** | | | | | | | |
| typical (limit 8) | 36 | 42 | 37 | 44 | 50 | 41 | 50 |
| mean of the slowest 1% | 88 | 97 | 101 | 97 | 108 | 108 | 112 |
| up to the 90%: waiting for the first hop | 13.5 | 14.4 | 13.6 | 10.9 | 10.0 | 11.1 | 8.7 |
| waiting at relays | 8.2 | 10.8 | 8.6 | 15.3 | 23.1 | 10.9 | 17.3 |
| waiting for a retry | 0.2 | 0.2 | 0.2 | 0.2 | 0.4 | 4.0 | 6.8 |
| on the air | 9.1 | 10.4 | 9.4 | 11.5 | 11.8 | 10.6 | 13.3 |
| wire, two disks and the order of hand-over | 3.3 | 3.2 | 3.3 | 3.3 | 2.3 | 3.5 | 3.9 |
| the slowest 1%: hops, and how many were retried | 6.3, 47% | 5.9, 36% | 11.2, 26% | 6.5, 48% | 5.5, 29% | 5.7, 95% | 5.0, 94% |
| their waits at relays, and for retries | 35, 9 | 46, 8 | 48, 5 | 46, 12 | 72, 7 | 33, 36 | 37, 40 |
| **Radios: % sending, receiving, waiting** | | | | | | | |
| the median device | 2, 2, 97 | 4, 0, 96 | 2, 2, 96 | 1, 1, 98 | 0, 0, 100 | 2, 1, 96 | 1, 1, 98 |
| the busiest device | 22, 23, 54 | 24, 39, 36 | 19, 26, 55 | 13, 37, 50 | 19, 27, 54 | 22, 25, 54 | 21, 27, 52 |
| the median gateway | 4, 21, 76 | 3, 29, 68 | 3, 22, 74 | 10, 57, 34 | 24, 58, 18 | 5, 19, 76 | 15, 42, 44 |

Two columns were far from their limits: one radio, where the gateway's radio was busy 82% of the time, and loss with two radios, where a fifth of all messages came on time with no promise. In small crowded plants, heartbeats and receipts took much of the last hop. So the work went to those two, and to the survey.

## After it

This is bd9523d0, with [the end of a sensor's rest](bugs/sensors-rest-after-the-fault.md).

| Marrowind's alarm; radios a gateway | 8 | 8, twice the load | 8, a crash | 2 | 1 | 8, loss | 2, loss |
|---|---|---|---|---|---|---|---|
| promised share (limit 1; 0.85 with one radio) | 0.999 | 0.986 | 0.969 | 0.995 | 0.502 | 0.944 | 0.519 |
| on time, but not promised | 0.1% | 0.6% | 1.2% | 0.3% | 9.8% | 3.3% | 23.6% |
| upkeep's share of the air that is used | 10% | 3% | 10% | 8% | 12% | 14% | 16% |
| **Cold start, s: half of the flows, 90%, the last** | | | | | | | |
| a first message is handed over | 36, 38, 46 | 36, 38, 46 | 36, 38, 46 | 36, 38, 41 | 43, 46, 191 | 36, 38, 40 | 39, 41, 47 |
| the flow is admitted | 40, 41, 60 | 40, 41, 60 | 40, 41, 60 | 40, 41, 73 | 47, 60, 200 | 40, 45, 197 | 43, 77, 197 |
| flows that never are | 0 | 0 | 0 | 0 | 23 | 3 | 56 |
| **A reading with D = 120 ms that arrives, ms** | | | | | | | |
| typical (limit 8) | 36 | 42 | 36 | 43 | 51 | 42 | 49 |
| mean of the slowest 1% | 85 | 98 | 98 | 94 | 110 | 108 | 112 |
| up to the 90%: waiting for the first hop | 13.4 | 14.6 | 13.6 | 11.1 | 10.0 | 11.4 | 8.7 |
| waiting at relays | 7.7 | 10.8 | 8.1 | 15.1 | 24.4 | 10.6 | 16.9 |
| waiting for a retry | 0.1 | 0.3 | 0.2 | 0.2 | 0.5 | 3.9 | 6.7 |
| on the air | 8.8 | 10.2 | 9.1 | 11.4 | 11.5 | 10.6 | 13.4 |
| wire, two disks and the order of hand-over | 3.4 | 3.3 | 3.3 | 3.3 | 2.4 | 3.4 | 3.9 |
| the slowest 1%: hops, and how many were retried | 5.9, 38% | 6.0, 38% | 10.8, 31% | 5.9, 59% | 5.2, 27% | 5.8, 93% | 5.0, 94% |
| their waits at relays, and for retries | 37, 6 | 45, 9 | 45, 5 | 40, 14 | 75, 7 | 35, 34 | 37, 40 |
| **Radios: % sending, receiving, waiting** | | | | | | | |
| the median device | 2, 1, 97 | 4, 0, 96 | 4, 0, 96 | 1, 1, 98 | 0, 0, 99 | 2, 2, 96 | 1, 1, 98 |
| the busiest device | 18, 26, 56 | 22, 36, 41 | 18, 26, 56 | 14, 37, 49 | 18, 31, 50 | 20, 24, 56 | 21, 31, 48 |
| the median gateway | 4, 21, 76 | 3, 30, 67 | 3, 22, 74 | 9, 57, 34 | 25, 55, 20 | 5, 20, 75 | 13, 43, 44 |

One run's share moves by more than most of these differences, so [the scoreboard](scoreboard-after-upkeep.md) is the measure of the gain. Under loss with eight radios this run is worse than before.

**Why the last are last.** A slow reading has a longer path, or has met a failed try or a crash's detour. Admission's tail waits for a verdict: `busy_relay`, and under loss `weak_link` too.

**What stands in the way.**
- **One radio:** the gateway's radio still sends or receives 80% of the time. [Bundled receipts and fuller hops](bare-receipts.md) gained nothing. A tenth of all messages come on time with no promise.
- **Loss with two radios:** nearly a quarter come on time with no promise, and gateways' radios wait 44% of the time. The slowest readings spend 40 ms of their 120 waiting for retries.
- **Crowded halls:** free proofs would gain [another 3.7 points](mesh-heartbeats.md), and [steady sensors that are shed](mesh-noise-and-links.md) cost 4.7. Five rules for the scheduler gained 1.2 together, and cost priority 0 under loss.
