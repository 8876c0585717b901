# Where the time goes, live

The job is Marrowind's alarm in real processes. [The simulated half](where-the-time-goes.md) says what the radios do. This one says what the computers add.

## The questions for a quiet machine

Marrowind in real processes needs about 20 idle cores, which a machine that also compiles does not have. One machine of 32 cores is enough to answer these:

1. In Marrowind's alarm, how late do hosts hear their radios, and how much of that is the machine's own delay in waking a process?
2. What do the devices' processes and the air spend their 10 cores on?
3. Why does a large plant that is started in parts admit almost nothing, and does it admit 99% within 60 s once that is fixed?
4. Does the alarm, and twice its load, then come as close to the simulator as it should?

## The table

`tools/live_figures.py` played `alarm` cut to 40 s, and `full-alarm`, which is twice the load, cut to 30 s. These are single runs, one after another on one virtual machine of 32 cores.
Its host took 0.6 to 1.2 cores meanwhile. "After" and "simulated" are 5e6812ee, which also has the changes to the mesh and the gateways since ddaa6cf0.

| | alarm, ddaa6cf0 | after | simulated | twice, ddaa6cf0 | after | simulated |
|---|---|---|---|---|---|---|
| promised share | 0.936 | **0.996** | 0.998 | 0.943 | **0.963** | 0.982 |
| loops held, of 40 | 36 | 40 | 39 | 38 | 40 | 39 |
| flows marked in the alarm; valves among them | 310; 3 | 14; 0 | | 223; 0 | 133; 0 | |
| first admission, s: half of the flows, 90%, 99%, the last | 41, 41, 55, 77 | 40, 41, 45, 58 | | 40, 41, 50, 3 never | 40, 41, 43, 58 | |
| **Delay, ms: typical, and p99** | | | | | | |
| a command, D = 60 ms | 10, 31 | 9, 24 | 8, 22 | 9, 27 | 9, 28 | 8, 23 |
| an alarmed reading of priority 2, D = 120 ms | 42, 106 | 38, 89 | 37, 79 | 47, 104 | 45, 101 | 44, 93 |
| all messages | 40, 183 | 37, 166 | 36, 170 | 45, 155 | 43, 162 | 42, 157 |
| hosts hear their radios, over the whole run | 0.10, 5.4 | 0.07, 0.6 | 0.1 | 0.10, 4.4 | 0.07, 0.7 | 0.1 |
| the gateways among them, p99 | 4.1 | 0.9 | | 3.2 | 1.0 | |
| **Cores: computing, in the kernel, awaiting a core** | | | | | | |
| devices, in 24 processes and then 13 | 3.6, 1.8, 0.17 | 2.4, 1.4, 0.01 | | 4.9, 2.2, 0.29 | 3.1, 1.7, 0.02 | |
| the air, whose four threads spin | 2.1, 1.9, 0 | 2.2, 1.8, 0 | | 2.0, 1.9, 0 | 2.1, 1.8, 0 | |
| six gateways | 1.4, 1.3, 0.10 | 1.1, 1.2, 0.06 | | 1.7, 1.4, 0.12 | 1.4, 1.4, 0.08 | |
| the controller | 0.19, 0.10, 0 | 0.17, 0.08, 0 | | 0.24, 0.11, 0 | 0.21, 0.10, 0 | |
| the busiest process of devices | 0.27 | 0.31 | | 0.34 | 0.39 | |

The rest of the time, processes wait for their next event. Time on disk was not counted, since that kernel's accounting was off.

**The limits.** The simulator's share and delays are the limit, since a live run can only add to them. An idle machine of this kind woke a sleeping thread 0.03 ms late, and 0.08 to 0.13 ms at p99.
The simulator spends about 40 µs on a frame, with air and gateways. That is 1.6 cores for the alarm's 40,000 frames a second, against 10.4 live.

**A p99 of 120 ms over all messages is beyond the mesh, and not the computers.** The slowest 1% are readings with deadlines of 500 and 1,000 ms, which the plan lets wait in the simulator too.

**Why the last are last.** An order that reaches the radio late loses its slot, and its message waits a cycle of 33 ms. So the tail is the readings that met a late host, mostly on paths of four hops or more.

| started in parts, flows admitted | ddaa6cf0 | after |
|---|---|---|
| `marrowind-1000`, six processes of devices | 0 of 994 at 50 s | 986 at 30 s, all at 35 s |
| Marrowind, in 16 processes and then in one | 0 of 2,580 at 45 s | 2,563 at 45 s. In an earlier run, 2,553 at 55 s and 2,573 at 60 s |
| Marrowind, a `DeviceClient` and a local socket for each device | | 2,528 at 60 s, **which is 98% and misses the aim.** 2,341 while the machine's host took 4.3 cores |
| `marrowind-1000`, a process and a TLS link for each device | | 989 at 35 s |

At 9934f638, a second alarm of 30 s had a share of 0.997, with 16 flows and no valve marked. `marrowind-1000` under `run`, in 1,002 processes, had 0.997 in 10 s of its alarm, with hosts 4 ms late at p99.

## Against the release, in turns

The release 0.4.0 (d508a24b) and afa140a9 took turns at the alarm of 40 s, on a quiet machine of 32 cores. Each played twice, since time ran out before a third run. A cell has both runs, in order.

| | d508a24b | afa140a9 |
|---|---|---|
| promised share | 0.9970; 0.9967 | 0.9981; 0.9989 |
| the audit | passed; passed | **`bad_record` for 5 flows, in both** |
| p99 of all messages' delay, ms | 173; 173 | 166; 169 |
| the longest delay, ms | 618; 624 | 459; 445 |
| hosts hear their radios, p99, ms | 3.7; 1.6 | 0.6; 0.6 |
| the gateways among them | 2.8; 1.4 | 0.5; 0.5 |
| the air's worst lag, ms | 47; 47 | 1.4; 1.0 |
| cores that devices use in the alarm | 5.5; 5.4 | 4.4; 4.6 |
| processor seconds of the whole run, of about 112 s | 1,336; 1,326 | 1,223; 1,234 |
| seconds that the machine's cores waited for their host | 1.2; 0.6 | 0.6; 1.0 |

On a machine this quiet, the release is already within 0.01 of the simulator. So these runs show prompter hosts, and say nothing of a busy machine. The p99 still misses the goal of 120 ms.

**Open: five flows fall short of the scenario.** Those that the audit names are sensors with a period of 250 ms, such as `PT-1197.PV`, which sent 393 readings of 396. The cause was not traced, and the records were not kept.
A guess is that they start over half a second late, now that a process starts 200 devices.

## What was wrong

A temporary patch counted each kind of order in the air, and how late each timed one came. `perf` at 25 kHz showed when one process of devices was busy for long.

1. **Handshakes.** In parts, 2,580 handshakes evicted each other from 256 places, and took 20 cores for ever. With 994, the model's thread was full of TLS.
2. **Every device woke at once.** All nodes changed their home channel at the same instant: every 132 ms in the first minute, and every 2 s afterwards. Each time a process was busy for 4.5 ms, and the air had 2,580 commands to take.
   That made 3% of orders late. 3% is the rate at which a host lengthens its lead, so most leads stood above 1.2 ms, where each hop costs a cycle.
3. **Lateness fed itself.** The first plan starts at one instant too, which took a process 22 ms. A mesh answers a late order with another. Once the air's queue was longer than any lead, it got 186,000 orders a second, nine in ten of them late, and never recovered.
4. **A clock was used before it was known.** With their own clocks, devices were off by up to 2 ms in their first second, and by about 20 µs later. They took the network's time in that second, which is probably why 40% of tries later went unanswered, against 2%.

## What each change gained

The machines' hosts took 0.2 to 7 cores, which moves a share by more than any one change. So counts are the better evidence, and each is from one run.

| change | gain |
|---|---|
| One link for a process's devices, TLS on the socket threads, and a thread for 200 devices | `marrowind-1000` in parts: 0 to 991 admitted. Marrowind: still 1. Under `run`, hosts' p99 fell from 4.6 to 1.3 ms, and no processor time was saved |
| 8 processes of devices in place of 24 | 5.7 cores to 3.9, with the busiest at 0.5. We took 13, to leave room for twice the load |
| Short turns and one heap of timers, prefetching, and tables loaded only when they have drifted | Marrowind in parts: 989 admitted at 55 s. They were not measured apart |
| Prefetching a device's state, as the simulator does | None that showed: three processes with it took 0.320 cores each, and three beside them 0.326. That was on an overloaded machine, where no flow was admitted |
| A lead that allows for the worst recent wake-up, up to 650 µs | Not measured as built. A fixed 700 µs had given 0.937 against 0.885 at twice the load |
| Beats at random gaps | None that showed by itself: 854 admitted at 60 s |
| A phase for each node's change of channel | Orders over 1 ms late, in the quiet plant: 250 to 600 a second, to 2 to 32 |
| Holding back the news of late orders, with waiting for a quick round trip | Marrowind in parts: 2,573 admitted. With 4 to 7 cores taken, late orders at the first plan fell from 43,000 to 157,000 a second to 2,000 to 7,500, and no run collapsed |

**What did not help.** Devices' loops that spin in place of sleeping halved the typical delay of an event, and left its p99. At twice the load they gave 0.78 against 0.88, and 0.86 against 0.94 with a fixed lead. It was a one-line patch, and is not in the history.

**Wrong guesses.** That the tail was the machine's delay in waking a thread: it was our own bursts. That the record's writes blocked devices: spinning ones were on a core 99.9% of the time.
That the fitted clocks were poor throughout: only their first second was.

## What stands in the way

- **A host that takes the machine's cores.** At twice the load the share was 0.96 with 1.1 cores taken, 0.94 with 2.3, and 0.67 with 7 (in 24 processes, and with 30 valves marked). Deadlines are real, and the air never slows its clock.
- **One thread takes every command.** The air saturated at about 250,000 commands a second, and its profile is flat. A plan's start, when every device loads a table at once, still makes orders late for a moment.
- **Devices cost about 30 µs an event,** with a flat profile. They have 120,000 events and about 45,000 wake-ups a second, with cold caches. The simulator spends about a fifth as much on them.
- **The air still spins on four cores.** With 19 links, one or two socket threads may do. That was not tried.
- A host with its own clock exchanges beats for each radio, which is 17,000 a second on Marrowind. One fit for a whole link would do, if the air told each crystal's rate.
