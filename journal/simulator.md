# The simulator's clock, disks and memory

## Problem

Marrowind's alarm had to run at twice real time on one core, in memory that does not grow with the run, and a site ten times
the size in 13 times the time and memory.

## Wake-ups

A host is asked for its next wake-up after every call, and mostly puts it off. Two designs were weighed, and only the second
was built.

1. **Push a new entry each time, and skip stale ones.** A device that alternates between "in 1 ms" and "in 1 s" leaves an entry
   for each frame, so the heap grows with the frame rate.
2. **One entry for each timer in an indexed heap, moved only when the time comes forward.** A later time is written in the
   timer, and the heap hears of it when the earlier one comes up. The driver compares local instants first, so an unchanged
   wake-up costs no clock conversion.

In the first profile of the alarm (1669808), the driver took about 4% of the time, the air 58% and the mesh 27%, so the driver
was left alone. That run took 263 s. The air's changes are in [air-speed.md](air-speed.md), and the default router sends
3.7 million frames where `mta` sent 12 million.

## Disks

Keeping the logs in memory would grow with the run. An index of entries in memory would too, by hundreds of entries a second
for each gateway. So entries go to an unnamed file in segments of 64 kB, and only the segments are indexed. The file is only
appended to, which makes a copy of a log cheap: an `old` disk is a copy with the last 30 s of changes undone, and that works
across an emptying too.

A power cut tells a gateway's peers nothing. Closing its links at once, as SIGKILL does, would have been simpler, and would have
hidden that a history query waited 5 s for a gateway that had been dead for 20.

## Ten times the size

The first run of 28 s took 25 times the time and 17 times the memory. A heap profile showed what grew with gateways times flows:

| in every gateway | MB in all | done |
|---|---|---|
| a key schedule for every flow | 535 | made on first use: 127 |
| the directory | 235 | kept |
| a second copy of each flow's terms | 110 | pointers |
| the send buffer, after one directory | 110 | let go |
| each flow's block of serials | 109 | kept |

That left 13.5 times the memory. One directory for all the gateways of a process, and checkpoints in arrays instead of tree
nodes, brought it to 11.

The time was about 22 times. The frames and wire messages are ten times as many, and the profile has the same shape: each
event costs twice as much because its node's state has left the cache since its last one. Even tables of 100 kB miss: half of
the samples in `Traffic::run_timer` were on one load from such a table.

These variants ran at the same time on a busy machine, twice, for 24 s with an alarm from 14 s. Their reports were the same to
the byte.

| design | commit | Marrowind, CPU s | tenfold, CPU s | tenfold, MiB |
|---|---|---|---|---|
| before | 37efe28 | 11.9, 10.1 | 198, 206 | 1,208 |
| less state in gateways | 26831fe | 10.2, 10.0 | 203, 200 | 977 |
| that, and huge pages | | 9.3, 9.1 | 183, 177 | 1,000 |
| that, and prefetching the devices of the next three events, without huge pages | | 7.7, 9.5 | 170, 180 | 977 |
| both | 91fc07c | 9.5, 9.3 | 151, 157 | 1,000 |
| both, but not the neighbour table | | 7.5, 8.6 | 152, 162 | 1,000 |

Prefetching in the air a step earlier, and only the sets that the next timer needs (35dd778), took an 8 s run of the tenfold site
from 88 and 90 s to 82 and 84.

That is about 16 times, so the aim of 13 is missed. Each design helps the small site too, which at 110 MiB does not fit the
cache either. What is left is flat: `Medium::gather` has 9%, link gains 6%, the air's timers 5% and the agenda's heap 4%.

Two designs were not built. Storing devices in the order of their places can't help much, since successive events are at
unrelated places. Running regions of the site in turn would restore locality, but radios that hear each other interact within
192 µs, and one stream of random numbers serves all, so it would change the results.

## Against the first version

Commit f78cb9d against the first version (e4936cc), three runs of each in turn, some side by side. Its default router was `mta`,
which sends two to three times the frames. "Short" is the generated site's alarm from 12 s, in a run of 20 s.

| run | routers | first version, CPU s | f78cb9d, CPU s | first version, MiB | f78cb9d, MiB |
|---|---|---|---|---|---|
| Marrowind's alarm | each one's default | 252, 209, 201 | 87, 76, 67 | 116 | 111 |
| short | `--router mta` | 24, 24, 22 | 17, 15, 15 | 90 | 95 |
| short | each one's default | 19, 18, 13 | 10, 10, 7.7 | 91 | 94 |
| short, `--scale 10` | each one's default | 403, 384, 364 | 172, 157, 144 | 1,648 | 1,037 |

## With the backbone

Two cells of `works` take 17 s for 712,000 frames, and the profile is flat: the dearest function has 4%. `Station::run` has 37% with all that it calls, and runs about
five times a frame. These leave the run the same, and gained nothing that could be told from the machine's noise of about 20%:

| design | CPU s | beside it, unchanged |
|---|---|---|
| link-time optimisation, `-fno-math-errno`, `-fno-trapping-math` and `-fno-plt` | 21.1 | 20.0 |
| no prefetching | 16.9, 19.2 | 16.7, 21.4 |
| no prefetch for a device that has just had one | 15.9, 18.8 | the same |
| that, and none of its tables | 22.1, 18.0 | the same |

By b27bf00, two cells of Marrowind took 31 s under `perf` against 19 s, for 12% more frames, and the profile was still flat. A real gain needs a node
that does less at each event, such as one that plans again only when something that it planned by has changed. That would change the draws.
