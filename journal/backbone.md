# A backbone of appointments

**Choice: a tree that nodes build from prices, with appointments that each child books with its parent.** It is the default on a band of twelve channels or more. On a narrower
band the default is the rival, [contention alone](contention-as-a-rival.md), which stays selectable everywhere. Most targets are missed; the last section says what binds.

All figures are simulated promised shares, with the valves' after a slash. Single runs vary by about 0.05.

## Problem

904b622 carried Marrowind's alarm only on an even site with 8 radios a gateway: 0.995 there, 0.10 with 2 radios, and 0.71 to 0.78 on `works`. Only 35 to 45% of the tries to
the busiest relays succeeded. The best of 135 repairs reached 0.77 to 0.87.

A prototype with a central plan, true link means, no repair and a laxer score showed what appointments could give. Its notes have `works` at 0.96 to 0.997, Marrowind with 2 radios at 0.95 to 0.98 and with 1 at
0.65. Without the balance of its tree `works` 2 fell to 0.77; with no appointments to 0.67, and with the gateway's hop alone to 0.81. Our own runs of it, 20 s each:

| prototype | share |
|---|---|
| `works` 2 | 0.995/0.944 |
| the same, contending blind to the parent's free time | 0.964 |
| the same, with only appointments of full size | 0.886 |
| Marrowind, 2 radios, polled | 0.989 |
| the same, not polled | 0.914/0.83 |
| the same, not polled, with merged tags | 0.991 |

So merged tags do what polling does, and we built no polls.

## Designs

1. **A central plan for each cell.** Not built. It needs a survey, a rollout, borders between gateways and standby plans, and it has no repair. This was a judgement, and the
   gap to the prototype below suggests that its balance and channel plan are worth more than we thought.
2. **Contention alone,** with all the new upkeep, frames and admission. Built, as the router `contention`.
3. **Prices and pairwise bookings.** Built, as `backbone`. Repair is the same act as building, and no state grows with the site.

Whole scenarios, cold, mean of three seeds, at 3ab79a7, before the last tuning. Some means on the largest sites are of fewer, where a run passed its time limit.

| scenario | 904b622 | contention | backbone |
|---|---|---|---|
| Marrowind `alarm` | 0.995/1.00 | 0.989/1.00 | 0.984/1.00 |
| the same, 2 radios | 0.10/0.94 | 0.11/0.97 | 0.77/0.96 |
| `works` 1, 2, 3 | 0.78, 0.77, 0.73 | 0.58, 0.61, 0.57 | 0.87, 0.85, 0.82 |
| their valves | 0.90, 0.89, 0.83 | 0.92, 0.85, 0.84 | 0.98, 0.87, 0.93 |
| `works` 2, 2 radios | 0.04/0.35 | 0.05/0.50 | 0.59/0.67 |
| `hall` 2, 3 (7 channels) | 0.76, 0.82 | 0.98, 0.99 | 0.75, 0.74 |
| `yard` 2, 3 | 0.88, 0.99 | 0.96, 0.96 | 0.97, 0.96 |
| `rack` 2 | 0.997 | 0.996 | 0.991 |
| `skid` 2 `quiet` (5 channels) | 0.02/0.02 | 0.44/0.55 | 0.49/0.65 |

On `hall`, a fifth of all appointments failed. Its three gateways hear each other, their cycles drift, and seven channels leave none to keep contention off. A device knows its band and not
its plant's size, so the band decides the default.

## What went wrong on the way

Most work used two-cell cuts of `works` and Marrowind and 25 s alarms, with admission off. These figures are shares on time, and each is from the state of its day.

| guess | what happened | cure |
|---|---|---|
| Demand can be summed up the tree | Children that had left were still counted, and loops fed on themselves: 0.10 | goodbyes, a cap on strain's slope, and only parents that are cheaper than the node has lately been |
| A hop's time can count from a message's arrival | Each hop added a random wait that the pipeline does not have, so no bound fitted | count from the first departure |
| A message that may be late should contend | That jammed the appointments, which made more messages late: 0.44 | half the band for each, 0.67; fewer moves, 0.84; then a ration of such tries |
| A link's best channel tells its worth | Weak links with one lucky channel drew heavy loads | estimate the mean over the band, and each channel around it |

## Each part by itself

Mean promised share over seven quick sites and four seeds, with admission off, against 0.851:

| change | share |
|---|---|
| no bound in choosing, waiting or packing | 0.784 |
| no split of the band | 0.809 |
| no contention beside appointments | 0.810 |
| appointments from 0.5 readings a cycle, not 1.13 | 0.824 |
| padding quiet appointments, to test their channels at the alarm's size | 0.832 |
| a higher busy threshold; more bare acknowledgements | 0.841; 0.841 |
| no moves after 50 s; less hysteresis | 0.851; 0.854 |
| a rank that does not rest on the backbone's parent | 0.857 |
| 60 s more to settle | 0.875 |

With admission on and the last tuning, over twelve sites and ten seeds, **the bound is worth 0.023** (0.803 against 0.780), and 0.06 on `works`. It costs the valves 0.02, since readings that
contend get in their way.

Later trials, four seeds each:

| change | result | kept |
|---|---|---|
| a gateway with few radios gives only whole appointments, on a grid | 2 radios: 0.45 to 0.62, 0.77 to 0.84, 0.25 to 0.43 | yes |
| a gateway's commands never take an appointment's time | 0.62/0.86 to 0.73/0.69 | no: they wait about 8 ms first |
| planning for 60% or 78% of the headroom, not 45% (six seeds) | mean 0.807 to 0.830 and 0.831; all of a third of Marrowind in alarm 0.65 to 0.69 and 0.78 | 70% |
| no probes of a hop that has appointments: they tested another channel, failed in a crowd, and raised warnings (three seeds) | a third of Marrowind 0.932 to 0.967 | yes |
| failed tries raise the level of admission too (six seeds) | 0.807 to 0.794 and 0.803 | no |
| no rank rests on the backbone's parent (eight seeds) | mean 0.844 to 0.832, and 2 radios 0.78 to 0.57 | no |
| none rests on a link that is faded 15% of the time, or after a gateway's death; and lateness sheds nothing for 3 s after one | mean unchanged. The pilot's flows back within 5 s of `herd`: 24% to 100%, but of 3 a run that count as feasible, where 14 did, since its cut-off cell no longer settles on a 0 dB link. Flows back in all: 3.4 to 6.5 a run | yes |
| a link whose messages queue books 1.2 times its measured load | a loaded chain held on 11 seeds of 12, not 6; mean unchanged | yes |
| a second or third appointment for a weak link | 0.834 to 0.820 and 0.744 | no |
| a toll that rises while a link is too full | mean 0.646 to 0.580, and `hall` 0.77 to 0.46 | no |
| blame for a slow hop | 0.646 to 0.587, and to 0.378 with more | no |
| losses counted for each appointment, not each link | 0.646 to 0.637 and 0.646 | no |
| skipping a departure when all can wait | 0.646 to 0.645 | no |
| short appointments for bursting leaves | 0.646 to 0.562 | no |
| appointments only from 2.5 or 5 readings a cycle | 0.684 to 0.597 and 0.319 | no |

The toll and the blame lost for one reason: **a move costs more than a better balance gains.** The new link knows no channels, and its bookings may evict the mover's own children.

About 75 constants were tuned by regression on random paired changes, in seven rounds of 1,000 to 2,300 runs, on site seeds under 100. The last four rounds took the mean from 0.788/0.894 to 0.802/0.933.
Single steps often overshot, and constants that are shared with `contention` hurt `skid`, so those were left alone.

## A gateway's death

The gate asks that 95% of the pilot's flows that have another path are back 5 s after the death. It counts a flow as having one if the product carries it with that gateway never there.
Contention carries 8 to 11 flows a run so, and the backbone 22, many over necks of 0 to 4 dB whose appointments fail 10 to 30% of the time. Each has about 21 of 25 back.
It then missed the gate, which [planned ways out](ways-out.md) have since met. On `crash-in-alarm`, over about 2,000 to 3,000 fresh seeds for each group of trials:

| change | points gained | kept |
|---|---|---|
| forget children, since the way out may be through one | 1.8 | yes |
| no parent that is a hop further out by rank, which ends loops | 2.4, to 92.5% | yes |
| book nothing for 3 or 6 s | -2.7 | no |
| contend freely; review more often; forget hop times; forget old prices | 0.2; -0.5; -0.2; -0.8 | no |
| the controller's test rests for 2.5 or 3.5 s, not 1.25 | 0.7; 0.3 | no |
| more appointments on weak links | -3.6 | no |
| only the graph's own ways; a limit on extra hops | -0.1; 0.2 | no |

In `herd`, whether the cut-off cell counts as having a path turns on one link of about 0 dB, and so on chance: 3 or 13 flows a run.

## The roofline, and what binds

| workload | roofline, times the load | what binds |
|---|---|---|
| Marrowind, 8 radios | 6.4 | nothing in the air: 0.996 is on time, and marks take the rest |
| Marrowind, 2 radios | 1.6, or 2.2 with merged tags | balance. Ten appointments serve a cell. Some relays get 11 readings a cycle for one of them and others 6, and moving load between them costs more than it gains |
| Marrowind, 1 radio | 1.08 with merged tags | commands. They take a sixth of the appointments, the tree never settles, and admission sheds without finding a level that holds |
| `works` | 6.1 | the slots of the first two rings: see [necks.md](necks.md) |
| `skid` | | commands, which contend on five channels |

The rooflines are the prototype's, and scaled for merged tags. What we would try next: the gateway assigns the first two rings' times, channels and subtrees, and prices do the rest; and commands ride in appointments' acknowledgements.
