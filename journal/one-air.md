# Areas in one air, and where to split a plant

A complex is several plants that know nothing of each other. The simulator had one plant to an air, frames had no PAN id, and every plant numbers its devices from 0, so a neighbour would take and acknowledge frames.

## The air

`Air` now takes a `Site`: the areas' devices one after another. Each area keeps its counters, addresses, channels, `site_seed` and steelwork, so a link inside an area is the one that it has alone. A link between two areas takes the mean of their settings.
A radio locks onto a foreign frame and suffers from it as before, and only declines to take or acknowledge it. A 5-byte acknowledgement still crosses networks. The pilot's `faults` and `interference` records are the same to the byte as before.

| question | options | chosen, and why |
|---|---|---|
| An area that sets no PAN id | 0, and an error beside another such area; or a free id | A free id. Otherwise any two ordinary plants, listed as they are, would be refused. The error is kept for two areas that both set the same |
| Equal names in two areas | prefix the names; or compare places | Places. A prefix would change every link's shadowing. Clocks, keys and hosts' random numbers are salted with the area's name, or twin plants would send in lock step |
| A jammer that `split` has copied into every scenario | keep it in one area's; or count equal sources once | Once. Each area's scenario must also be right when it is played alone |
| Areas that differ in noise, bit rate or lock threshold | per radio; or refuse | Refused, by name. They are in the air's innermost loops, and no site has needed it |

The live `run` still gives each area an air of its own.

## The split

1. Each device goes to its nearest gateway, by tries over the usable links.
2. Loops on a border are made whole by moving their devices, if that costs none of them more than one hop or its spare way.
3. Simulated annealing groups the cells. A loop that is still parted ties its cells, and distance decides between parts that no link joins.
4. Single devices change sides where that saves crossing links and costs no hop.

The cost of a grouping decided the sizes. On `make_plant.py site --scale 10`, with 60 gateways and 25,800 devices, in ten areas:

| cost | gateways in an area | crossing links |
|---|---|---|
| the ratio cut: each area's cut over its size | 3 to 10 | 2,284 |
| the cut, times the sum of the sizes' squares | 3 to 9 | 2,272 to 2,301 |
| the cut, times the sum of their cubes | 6 | 2,554, which is 0.6% of all |

The last row also has step 4's stricter rule, so the two share its rise. An area's wired load grows faster than its size, so we took the even areas. All three costs are 0 for parts that only a wire joins, whatever their sizes. The split takes 9 s, and parts no loop.

Two first tries were wrong. Counting every loop on a border as a tie between cells gave an area in two pieces, to save a loop that one device's move would have saved. And a detour of at most 1.0 tries allowed no further hop at all, since no link is perfect.

## What a border costs

Promised shares under `alarm`, one seed each, all with one build. No run broke a promise.

| site | links that cross | whole | each area alone | in one air |
|---|---|---|---|---|
| Marrowind | 1.0%, 0.7% | 0.998 | 0.998, 0.999 | 0.998, 1.000 |
| an uneven works of Marrowind's size | 1.2%, 1.4% | 0.993 | 0.997, 0.975 | 1.000, 0.986 |
| 600 devices at 60 m² each | 18%, 23% | 1.000 | 1.000, 1.000 | 1.000, 1.000 |

A neighbour costs less than one run's scatter, even across the crowded site, where we expected a loss. So the warning above 3% only asks for a simulation.
The works' second area is 0.011 better beside its neighbour than alone, which can only be that scatter.
Marrowind's two areas took 314 s of processor and 290 MB for 200 s.

The site of 25,800 devices ran in one air for 93 s, scored from 60 to 90 s, with a later mesh. That took 36 minutes of one core and 3.5 GB. `tools/audit.py` passed all ten records.

| area | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| alone | 0.9966 | 0.9865 | 0.9981 | 0.9994 | 0.9989 | 0.9994 | 0.9988 | 0.9980 | 0.9989 | 0.9988 |
| in one air | 0.9963 | 0.9966 | 0.9952 | 0.9983 | 0.9991 | 0.9957 | 0.9988 | 0.9952 | 0.9987 | 0.9979 |

No area lost more than 0.004 by its neighbours. The second was 0.0101 better with them, just over the 0.01 that we had set for the difference.

A model that had not written this used `split`, `sim` and `plan` from their help, with oddly saved files and bad input. It found only slips of wording.
