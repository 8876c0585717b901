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
