# How `plan` finds what a flow could have

## Problem

For each flow that is not admitted, `plan` must name a <D, q> that it could have, in under a minute for Marrowind. A
whole `alarm` scenario took 263 s to simulate with `mta`.

## Options for the offer

| option | outcome |
|---|---|
| Read it off the measured delays | Rejected. Messages are dropped at D, so the delays that matter are never seen. |
| Quote the stated bound | Rejected. It need not exist, and admission also rests on losses and on the miss budget. |
| Search for each flow's best terms | Not built: each step is a simulation. |
| Let all such flows ask for less together, at two steps, and offer only what is admitted | Chosen. It is coarse, and never offers what the protocol did not grant. |

## Time

Wall time for Marrowind on a busy machine, two runs at once:

| version | router | quiet | with `alarm` |
|---|---|---|---|
| 60 s to settle in every run, 20 s watched | `mta` | 46 s | not run |
| 25 s to settle in the runs for offers | `mta` | 34 s | 79 s, and 65 s on a later build |
| 15 s watched | `punctual` | 30 s | 43 s |

The rows are not like for like: the simulator and the router changed between them. The first runs keep their 60 s. In
Marrowind's `quiet`, 92% of flows were admitted by 15 s, but most others stayed pending, without a reason, until 45 s.
The runs for offers need no reasons.

With `punctual`, 2,541 flows were admitted when quiet and 2,534 in the alarm. Which flows near their limit fall out
differs between the two runs, so the docs advise several seeds.

## Headroom, losses and fixes

An engineer with 216 instruments placed repeaters by reading 181,000 rows of `links`, and wrote a sweep of failures by hand.

| option for the headroom | outcome |
|---|---|
| Ask the router for its own estimate | Not built. It would be each router's guess, and the baselines have none. |
| Bisect the alarm's size | Not built. Each run waits for the last, and one cell's limit says nothing of the others'. |
| Four sizes at once, then three around the limit | Chosen. Two rounds, and every cell is seen at each size. The limit of any but the weakest cell is coarse. |

Repeaters are placed by distance, not by the simulated links, which would fit them to one site seed. On the pilot with
eight sensors 130 m beyond its edge, the alarm had a share of 0.914. Under 30 site seeds that the search never saw:

| margin, in deviations | repeaters | runs with 0.97 | the two worst |
|---|---|---|---|
| 2.5, chosen | 11 | 29 | 0.957, 0.997 |
| 3 | 14 | 29 | 0.947, 0.973 |

The guess that a closer chain would be safer was wrong, or too small an effect to see.

Two cells of a `works` site (860 devices) with 2 radios went from 0.057 and no loop to 0.987 and all 14, with 8 radios and two more gateways.

The first headroom for a plant with too few radios read "1 of the 2 sensors that can burst", as 504 of its 600 flows were
not admitted even when quiet. It now says how many flows it leaves out.
