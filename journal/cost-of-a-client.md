# What a gateway and its clients cost

**Problem.** At 0.4.0 each client took 2% of a core from each gateway in Marrowind's alarm, so the 128 that a gateway accepts could not fit. Nobody had tried many. With 40 more `watch --notices`, the plant fell from 0.99 to 0.01, and valves' watchdogs ran out 247 times in 15 s.

## The questions for a quiet machine

Marrowind live needs about 20 idle cores, so these went to one machine of 32:

1. In the alarm, where does a gateway's processor time go, with two clients, with a control room, and with 64 readers?
2. What do an export, a `backup` and an `apply` each cost the share, and why?
3. After each change, what has it gained?

The control room is two controllers, `history --append`, `watch --notices`, the Sparkplug, MQTT and Modbus bridges, and `view` with its Links tab polled. It had no OPC UA server. Two of the machines lost 2 and 6 to 10 of their cores to their hosts. The plant failed there before any reader came, so they gave only profiles.

## Where a gateway's time goes

One gateway in the alarm, with two controllers, by `perf` over 4 s:

| | cores | of which |
|---|---|---|
| the loop | 0.25 | writes to sockets 28%, sleeping and waking 18%, reads 10%, the wired side's messages 16%, the radios' events 9% |
| the store's writer | 0.14 | `fdatasync` 35%, the index's locks 11%, `pwrite` 8%, looking at the room 8% |
| metrics, scraped each 5 s | 0.04 | the diagnosis of links |

So over half of the loop is the kernel and TLS, at 10 to 40 µs for each write on a virtual machine's loopback. Most of that wakes the reader's core. Encoding a batch for one more client takes about 1 µs. **The limit is the number of writes,** and encoding once would gain little.

The fixes that followed 0.4.0 are small in this profile. Sending carried commands to peers is 1.6% of the loop, without the peers' reads. `madvise` and `stat` in each commit are about 6% of the writer. `ValveMemory`'s note is in no profile's top. They were not timed against 0.4.0 by themselves, and were left as they are.

## The changes

| change | why | its own gain |
|---|---|---|
| Evidence for observers waits 1 ms for each client beyond the third, up to 20 ms, unless a reading has under 10 ms left | a write for each batch was 500 a second for each client | with the next change, the room's eight links cost the six loops 0.53 to 0.57 cores, against 0.67 to 0.97. Each bridge or follower takes about 0.04 cores less |
| Each client sweeps the links of a gateway at random | all swept the first gateway, where 56 of them took 22% of the loop's time | 6% of another's, with 50 |
| Four waiting clients a turn, 800 µs apart | 58 writes in one turn held the radios up for 2 ms | none that was measured: see below |
| Offers of checkpoints in a queue; lists encoded once for all clients | dropping old offers was 7% of the loop in a storm of marks | gone from the profile |

A controller that has a valve never waits, and observers never delay any controller.

**What it costs.** With the room, a reading reaches the MQTT bridge about 3 ms later at the median. With 58 observers in an overloaded plant, that bridge lacked 1.5% of the readings that the controller had, presumably since they expired while they waited. With the room alone it lacked under 0.1%, as before. Sparkplug and `--append` take those from history.

## Results

Three runs each, in turn, on a quiet machine, with all the changes but the third. The alarm began at 44 s, before the mesh had settled, so both builds had poor first seconds.

| | ddaa6cf0 | after |
|---|---|---|
| six loops, in cores: two controllers | 1.84 to 1.90 | 1.80 to 1.89 |
| with the room | 2.51 to 2.87 | 2.33 to 2.42 |
| with 50 more readers | 3.46 to 3.56 | 3.00 to 3.11 |
| readings promised with the room, an export, a `backup` and an `apply`, 55 to 85 s | 0.919, 0.965, 0.972 | 0.933, 0.958, 0.967 |
| the same, 75 to 85 s | 0.977 to 0.987 | 0.984 to 0.990 |
| in the 20 s after 50 readers start at once, on the plant's own cores | 0.05 to 0.07 | 0.04 to 0.09 |

**So these changes gained no share there.** The readers take 13 cores, the simulated air then gets 2.4 of its 4, and the plant is lost whatever the gateways do. A first guess was that the gateways' writes had caused the whole collapse. A fair trial must keep the readers off the plant's cores:

| single runs, with the alarm at 60 s and the readers held to 9 cores | readings promised | commands promised | watchdogs that ran out | loops late at p99 |
|---|---|---|---|---|
| the room, with an export, a `backup` and an `apply` | 0.977 | 1.00 | 0 | 1.7 to 2.7 ms |
| 50 more readers, all written to in one turn | 0.57 | 0.76 | 0 | 5 to 13 ms |
| the room again, on a machine that lost 1.6 cores to its host | 0.942 | 1.00 | 0 | 1.9 to 3.5 ms |
| 50 more readers there, four to a turn | 0.46 | 0.63 | 2 | 8 to 11 ms |

**Four to a turn showed no gain,** though the two machines differ. It stays because it bounds a turn's writes by count, and replaced a rule that did not. So the bursts of writes were a second wrong guess, or not the whole cause. The devices' processes also stalled for 20 to 30 ms in both runs, so the readers may slow the whole virtual machine. Only readers on a second machine can tell, and that run was not made.

**The goal of 0.98 with a control room is not shown.** Single runs gave 0.986 before these changes, and 0.977 and 0.942 after, on three machines. The worse seconds are the first 20 after the room or the alarm begins, while marked sensors return.

## What stands in the way

- **Clients' sockets are on the loop that serves the radios.** With 58 clients, writes are 42% of its time, pages of links 6%, and the followers' reads of history 5%. They belong on a thread of their own. That was not tried, since a restart hands those links over across a fork.
- **A reader's first seconds.** It fetches the lists, all checkpoints and the whole survey. Fifty at once made a loop 84% busy for 4 s.
- **A `backup` shares the gateways' one disk here.** On-time readings were 0.983 to 0.994 during one, and about 0.995 without.
- **Exports** ran at 220,000 to 460,000 rows a second, with all kinds of row and the start of the program included. `tools/time_history.py` still gives 830,000 readings a second. The client's core limits them: three quarters of its main thread is `RowWindow`, which misses the cache in a tree for each flow. A ring for each sensor's readings might halve that, and was not tried.
- **`--append` and the Sparkplug bridge** kept their 90 to 120 MB through an `apply`. Their growth at a restart was not looked into.
