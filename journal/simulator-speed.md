# The simulator's speed, and how long `plan` keeps an engineer waiting

## Problem

An engineer runs `plan` after every edit, and on Marrowind it was silent for six minutes. The simulator under it also bounds all tuning and most tests.
The aims, on eight cores: the admissions in 60 s, the whole answer in 180 s, and `sim` of the alarm in 100 s. **All three are missed,** the first two narrowly.

| seconds, three alternating runs on an idle machine | 779c9f2a | cd675f0d | aim | floor of this design |
|---|---|---|---|---|
| `plan`: the admissions | 407, 372, 363 | 78, 66, 68 | 60 | one cold run, which this is |
| `plan`: the whole answer | 407, 372, 363 | 249, 208, 211 | 180 | three cold runs in turn, about 200 |
| its processor time | 1,105, 997, 967 | 667, 566, 568 | | |
| `sim` of `alarm` | 305, 302, 284 | 272, 222, 232 | 100 | an estimated 200, at the pilot's cost for a frame |
| its processor time for a frame, in µs | 54, 53, 50 | 46, 38, 39 | 15 | about 30 |
| the pilot's `sim` of `alarm` | 3.9, 4.3, 4.0 | 4.9, 3.9, 3.9 | | |
| the pilot's `plan` of `alarm` | 11.5, 11.3, 11.4 | 10.4, 8.2, 8.4 | | |

Each run had eight cores of 32, and `sim`, `plan` and the pilot ran side by side. The mesh differs between the two commits too: it now sends 6.5 million frames, where it sent 5.7.
The pilot's `sim` gained nothing that shows.

## Where the time went

| % of samples or instructions | Marrowind's alarm, d484781b | its alarm's seconds alone | quiet Marrowind after its start, 9528087e | the pilot for 63 s, in instructions |
|---|---|---|---|---|
| mesh, without its scheduler | 42 | 46 | 42 | about 24 |
| air | 30 | 35 | 27 | 10 |
| scheduler | 6 | 0 | 0 | 51 |
| gateways, controller and record | 10 | 11 | 11 | about 10 |
| agenda and prefetching | 4 | 4 | 10 | about 4 |

A large plant waits for memory: one search in a table of windows had 11% of the alarm, and one search in a map of three entries 2.4%.
A short run of a small plant, as most tests are, is half scheduler.

## What each change gained

None changes a record. The tables of the pilot's `faults` and of a short alarm on `marrowind-1000` are the same to the byte at d484781b and 62ea511e.
These are single runs side by side on a busy machine, where two cores can differ by a third. So most are given against a part that did not change.

| change | gain by itself |
|---|---|
| Work out who hears a signal first, and let only those radios catch up with their windows. With it, two tree searches gone and huge pages for the whole heap | 40 s to 34 for 53 s of `marrowind-1000` |
| Prefetch a device from one flat list of its hot pieces, in place of three levels of hooks that had lapsed | the mesh and the driver fell from 2.5 times the air's samples to 1.9, in that run's alarm |
| Make plans on spare cores. A job tells how much it has charged so far, and virtual time goes on that far beside it | no processor time. A quiet Marrowind takes 94 s of wall time for 119, and its alarm 232 for 253 |
| Weigh collisions four at a time, and list the costs without a branch before adding them | a third of the scheduler on `marrowind-1000`, and a quarter on the pilot |
| Hash tables for parts and holdings, which each review reads for every device | 3.1% to 1.7% |
| Decode hops only for a tap that wants them | not measured |

**What did not help the scheduler.** Inlining the normal distribution and skipping distant pairs by a bound gained nothing. Adding every cost without a branch, one at a time, lost 13%.
Four at a time with a branch for each gained 15%. So the cost was wrongly guessed branches behind long chains of arithmetic, and only putting the additions off removed them.

**Wrong guess:** that a job needs a least charge, so that the gateways' plans can overlap. That would have changed records, and overlapped only jobs that start together.

## Why one run does not use more cores

A host hears of its radio after 100 µs, and radios affect each other after 192. So threads would have to meet about every 100 simulated µs, which hold three frames and 125 µs of work, under half of it the devices'.
A barrier that sleeps took 5 µs with two threads and 13 to 24 µs with four, and each step needs two. Four threads would at best save 42 µs and spend 26 to 48, before any state had moved between their caches.
Threads that spin might gain, but would take cores from the many runs that usually share a machine. Neither was built.

Nor is memory the whole limit any more. The pilot fits the cache and takes 30 µs a frame, twice what the aim allows. What is left is flat: the dearest functions are the prefetch itself with 5%, the search for listeners with 4% and the links' gains with 4%.
Polling the parts that are not due is about 5%, so running only what is due was not built. Profile-guided optimisation gained 11 to 16% in a review of 779c9f2a, but needs two builds. The aim needs fewer frames, or fewer events for each.

## `plan`

| step | before | now |
|---|---|---|
| the quiet run | a cold run | a branch of one calm trunk |
| each size of alarm, and the largest again for longer | a cold run each | branches of that trunk. A large plant plays them long at once |
| weaker terms, slower rates and the headroom | in turn | side by side |
| confirming offers | up to three rounds | none if the search made that very run. One for a plant of 1,000 flows, unless a slower pace is tried |

Runs are processes, because a simulation can only be copied by forking, and a process with threads must not fork. They share one count of free cores, and sleep while there is none.
A tester, a model, found that a branch crashed on a fault after the fork: the scheduled fault referred to the scenario that the branch had replaced. The same tester killed parents and children, and found no process or file left.

The offers still need cold runs, since other terms give another plan. Searching in a branch, with the lists changed live, would take one cold run off the longest chain and bring the whole answer to about 150 s. That is the next thing to try.

**Why 120 flows were offered nothing.** The search for terms gave every mesh 25 s to form, and Marrowind takes 40. So no flow at all was admitted throughout its watch. A mesh that needs over 20 s now gets the full 60.
The flows themselves were left out by the mesh: 120 at 779c9f2a, 26 at d484781b and 6 at cd675f0d. Of the 26, 21 were forecasts for long paths, and 23 then got an offer. Two more faults showed once there were offers:

- Far sensors were offered a message every 20 or 100 s, after a watch of 15 s. A rate that is offered against load must now show five messages.
- A different handful of flows falls in every run, so at cd675f0d all offers were withdrawn for taking 2,574 flows to 2,568. A large plant's offers now stand if the loss is within twice the root of the flows that changed. Loops and priority 0 have no such allowance.
  Only a unit test has this rule. A run of it on Marrowind was stopped unfinished, and no offer for Marrowind has been played in `sim` by itself.

## The other commands

Single runs on a busy machine. "Ten" is `make_plant.py site --scale 10 --uneven-layout --uneven-traffic --seed 23`, with 25,800 devices.

| processor seconds | pilot | ten | done |
|---|---|---|---|
| `check` | 0.1 | 1.3, or 2.3 as a complex | |
| `provision` | 0.1 | 23, in 190 s of wall time | one sync for all device files: 4.5, in 18 s. It shows progress |
| `split` | | 18 | progress only. A quarter is Dijkstra's algorithm |
| `credential`, `renew` (showing) | | 0.4, 1.2 | |
| `report`, `links` of a record of `marrowind-1000` | | 3.9, 0.4 | `report` shows progress |
| `sim` for 5 s, as one plant of 60 gateways | | 190 | not mended. Over a third is the controller asking each gateway's view of each valve's owner. Hash tables took that look-up only from 28% to 24%, and were not kept: it must ask less often |

Commands that need a running plant were not timed.
