# Where the time goes

The main job is Marrowind's alarm at full size: 2,580 devices, six gateways and 12,442 messages a second. It lasts as long as the alarm, so what can be slow is the cold start and each message. The machines are the nodes, and what they spend is their radios' time.

Simulated figures are one run each at a89d064f, on seed 1, of `build/bin/time_spent PLANT SCENARIO`. The simulator's own time is in [another entry](simulator-speed.md). "Loss" is a tenth of all frames. Live figures are from `tools/live_figures.py`.

## The table

| Marrowind's alarm; radios a gateway | 8 | 8, twice the load | 8, a crash | 2 | 1 | 8, loss | 2, loss |
|---|---|---|---|---|---|---|---|
| promised share (limit 1; 0.85 with one radio) | 0.998 | 0.989 | 0.965 | 0.961 | 0.239 | 0.639 | 0.133 |
| on time, but not promised | 0.2% | 0.6% | 1.7% | 1.1% | 4.5% | 20.4% | 18.2% |
| **Cold start, s: half of the flows, 90%, the last** | | | | | | | |
| a first message is on the air | 36, 38, 40 | the same | the same | 37, 38, 48 | 45, 47, never | 36, 38, 40 | 42, 44, never |
| one is handed over | 36, 38, 43 | the same | the same | 37, 39, 48 | 50, 188, never | 37, 39, 42 | 43, 47, never |
| the flow is admitted | 40, 42, 69 | 40, 42, 189 | 40, 42, 69 | 41, 45, 192 | 189, never | 41, 188, never | 50, never |
| flows that never are | 1 | 0 | 1 | 3 | 453 | 212 | 648 |
| **A reading with D = 120 ms that arrives, ms** | | | | | | | |
| typical (limit 8, or 9 with 4.5 hops) | 37 | 39 | 38 | 44 | 47 | 44 | 52 |
| mean of the slowest 1% | 86 | 95 | 100 | 100 | 110 | 113 | 114 |
| up to the 90%: waiting for the first hop | 15.7 | 16.5 | 15.9 | 13.6 | 9.9 | 12.8 | 11.5 |
| waiting at relays | 6.1 | 5.9 | 6.5 | 12.7 | 20.3 | 10.4 | 16.4 |
| waiting for a retry | 0.1 | 0.1 | 0.1 | 0.2 | 0.9 | 6.5 | 7.8 |
| on the air | 9.4 | 11.3 | 9.8 | 12.4 | 11.7 | 11.1 | 12.0 |
| wire, two disks and the order of hand-over | 3.3 | 3.2 | 3.3 | 2.7 | 2.4 | 3.6 | 4.4 |
| the slowest 1%: hops, and how many were retried | 5.9, 52% | 6.5, 43% | 11.2, 26% | 5.9, 62% | 5.1, 71% | 5.3, 87% | 5.0, 90% |
| their waits at relays, and for retries | 30, 9 | 34, 11 | 41, 5 | 39, 16 | 49, 29 | 31, 38 | 35, 40 |
| **Radios: % sending, receiving, waiting** | | | | | | | |
| the median device | 2, 1, 97 | 4, 0, 96 | 2, 2, 96 | 2, 1, 98 | 0, 0, 100 | 2, 1, 97 | 2, 0, 98 |
| the busiest device | 18, 21, 62 | 22, 28, 50 | 18, 21, 62 | 15, 28, 57 | 13, 28, 58 | 21, 19, 60 | 21, 18, 61 |
| the median gateway | 3, 21, 76 | 3, 29, 67 | 3, 21, 76 | 11, 54, 35 | 23, 35, 43 | 6, 18, 76 | 17, 27, 56 |

**The limit for a reading** is worked out. Alone in its frame, it takes 1.2 ms on the air, and 0.3 ms for the turn and the host. Four hops are then 6 ms, and the wire and two disks add 2.
The limit with one radio is [its roofline](mesh-one-radio.md). We have no worked limit for the cold start. Its survey takes about 20 s, and almost all flows then start within 4 s of each other.

**Why the last were last.**
- **Admission's tail is waiting for a verdict.** The last tenth were held out as `busy_relay` or `path_too_slow`, and under loss as `weak_link` too. A fifth of all messages then arrive on time with no promise.
- **A slow reading has more work, or has met a fault:** a longer path, and a failed try that costs it its place in the cycle. After a crash it is the detour, of 11 hops.
- **Where the share collapses, the radios mostly wait.** With two radios and loss, gateways' radios are idle 56% of the time while 68% of messages miss, and upkeep takes 32% of the air that is used. So what must change is coordination, and not the work.

A typical reading takes 4.6 times its limit, and most of that is the wait for a first slot in a cycle of 33 ms. We leave that. The wait fills frames, and the deadline is 120 ms. The figure is lost in the tail and in admission.

## Live, at full size

All of Marrowind had not run live since the mesh became a planned one, and a machine that also compiles can't show it. So the question for a quiet machine of 32 cores was whether the job holds there, and what its processes do.
**It did not hold: the share was 0.62 to 0.76,** and 0.66 to 0.91 at 779c9f2a, in three alternating runs with 30 s of alarm. Yet 19 cores were idle.

| processes, in cores | computing | in the kernel | awaiting a core | the busiest one |
|---|---|---|---|---|
| the air, whose four threads spin | 1.9 | 2.1 | 0 | 4.0 |
| 24 for the devices | 3.0 | 1.8 | 1.6 | 0.23 |
| six gateways | 1.5 | 1.7 | 0.9 | 0.56 |
| the controller | 0.2 | 0.1 | 0.02 | 0.34 |

On another machine, whose kernel counted it, the gateways' threads also waited for their disks for 2.0 s each second. Hosts heard their radios 0.12 ms late at the median, and 3.3 ms at p99. There were two causes.

1. **The busiest relays were never on the air.** 3.5% of all tries went to a radio that was off. The air's socket threads closed any link that sent over 232 bytes at once, which a long table of windows is. Only plants of over 320 nodes use those threads.
2. **Rare stalls made every host order its frames early.** A host lengthened its lead until it missed only one order in 5 s. No lead gets there if 1% of wake-ups are 3 ms late, so it went to its most. But with a lead of over a millisecond, a relay orders its frame
   before its child's has come, and each hop costs a cycle. The simulator showed that cliff with a steady `host_delay_us`: 0.994 at 750, 0.966 at 1,000, 0.825 at 1,500 and 0.729 at 2,000, with the same fall by hops as live. The lead now settles at 3% of orders missed.

| three alternating runs each | share | typical delay, ms |
|---|---|---|
| with the first fix (b3b342ad) | 0.64, 0.77, 0.78 | 60 to 61 |
| with both | **0.96, 0.99, 0.99** | 36 to 39 |

So the first fix gained nothing that shows by itself, though it brought back the five to eleven flows that had carried nothing. No share but 3% was tried. With a steady delay of 0.1, 1 and 1.5 ms, `marrowind-1000` with two radios now gets 0.999, 0.989 and 0.977 in the simulator.

**What did not help,** in one run each on a machine whose own host took 2 to 13% of its time, where the defaults gave 0.76: 96 processes and six socket threads (0.79), stores in memory (0.66), and idle spinners that keep every core awake (0.52).
With 8 to 21% taken, the share was 0.30 and the audit rejected the record, as sensors' programs fell short of the scenario. So did one of the three runs with the first fix alone.

**Wrong guess:** that the kernel wakes hosts on the cores where the air spins. The air never waited for a core, so it does not.
