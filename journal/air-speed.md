# Making the air fast

## Problem

Marrowind's alarm puts about 100,000 frames a second on the air. At the level where a signal may be ignored, each radio
reaches some 430 others on one channel or another. Telling each of them of each frame would be 40 million updates a second
before acknowledgements, and the whole simulator has half a second for a simulated second. A site ten times the size must
cost ten times as much, and shadowing makes a few pairs audible at 700 m, so a grid of cells would need very large ones.

## What stayed from the first design (49562e6)

Nothing is pushed to receivers but the lock. Each channel has a bit set of recent senders and one of listeners. Each radio has
fixed sets of the radios that it can hear, that it can hear from the next channel, and that might lock onto it, stored as the
non-zero words of a bit set over radios numbered along a k-d tree. An assessment, or the end of a wanted frame, intersects two
sets and finds about two signals. Distance, shadowing and multipath are computed from hashes of the names, not stored.

## Options tried

The machine was shared, and wall times moved by 50% between runs. So the measure on the real workload is the air's share of
`perf` samples over the mesh's share in the same run (`mta`, 500 sensors in alarm). `air_load` is the air alone.

| step | commit | air / mesh | `air_load`, µs a frame or acknowledgement |
|---|---|---|---|
| fading kept for each link: a last value and time in hash tables | 49562e6 | 2.1 | 4.0 to 4.7 |
| fading computed from hashes | 5cab440 | 1.3 to 1.5 | 3.3 |
| gains in batches, packed sets, prefetch, a wheel with sorted slots | not kept | 1.06 | |
| the wheel with a slot for each kind of timer | 7672234 | 0.97 | |
| no branch on "is it audible", empty slots only written | 84f31c0 | 0.96 | 1.5 to 2.0 |
| signals, antennas and receivers fetched in separate passes | "Overlap the air's cache misses" | 0.89 | 3.4 to 3.9 on the tenfold site, from 4.0 to 4.6 |

**Fading.** The obvious exact form keeps each link's last value and draws the next when asked. We guessed that its one cache
miss would be tolerable. It was 26% of the whole simulator, because each signal asks about 12 possible lockers and
3 interferers, and the mesh's own data keeps the cache cold. Lévy's halving construction gives the same process with no state: 16
hashed draws, weighted by numbers that depend only on the time. It is slower on paper and much faster in fact, took the air's
memory from 18 MB to 10, and gives every router the same fades. A shared, pre-drawn path read at an offset for each link would be
cheaper still. It was not built, because its correlation and tails would be only roughly right.

**Timers.** A binary heap took 5.8% of the simulator, in mispredicted branches. The first timing wheel kept each slot sorted and
took 8%, worse than the heap, probably because hosts that act in step put many timers into one slot. A slot for each kind needs no order.

**Huge pages** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) changed nothing on Marrowind: 15.7 s against 15.4 s. They took 2 to 10%
off `air_load` on the tenfold site. **Link-time optimisation** gave 12.7 to 14.0 s against 10.6 to 14.5 s.

**Deciding locks lazily** was considered, since 80% of gain computations only ask whether a bystander locks. But whether a radio is
free depends on a chain of earlier frames of unbounded length, and a radio that backs off on its own channel must know at each
assessment. We estimated 9% of the simulator against 6% for batching, and did not build it.

## What is left

The profile is flat, and mostly cache misses. They are also why a frame costs over twice as much on the tenfold site, although
the air's data there grows only linearly. Before the last step, a 21 s run with a 6 s alarm took 264 s there against 13 s on Marrowind:
24 times as long in the air and 16 times in the mesh. Running one region of the site for a few hundred microseconds at a time would keep
the cache warm for both, but needs a bound on how soon regions affect each other, and the radio's is one turn of 192 µs.

## Details that the manual leaves out

For hundreds of devices on the air's own machine, `net::local_connector(loop, "state/air/air.sock")` from `punctual/net/local_socket.hpp` saves the cost of TLS.
