# Lesser flows beside a promise, on the planned mesh

**The problem.** The drawn lines of `tests/cases/lesser_flows.py` were played with and without flows that are refused or of priority 3. On 9 of 72, a higher flow's share fell from 1.0 to under 0.7. In the cases `refused-flow-starves-valve`, `refused-commands-starve-valve` and `priority-inversion`, the valve had about 0. Every queue already served it first.

| cause | change | effect |
|---|---|---|
| Commands that wait their turn still keep relays from listening | A gateway rations valves that are not admitted. Trials share 15% of a radio, as whole flows. Heavy valves beyond that share a trickle | With a trickle for each, ten refused valves ruined 3 seeds of 16. With one for all, none |
| Lesser commands' waits went into the link's bound. Commands for a dead valve were tried 80 times a second | Only the best class's waits count, and a dead link is tried seldom | Dead valves ruined 10 seeds of 12, and then none |
| A heavy valve's trial preempted appointments | It takes only clear windows | `refused-commands-starve-valve`: 0.02 to 1.0 on most seeds |
| Routes took links that fail two times in three, to avoid relays that lesser flows made busy | Such links are dear | `refused-flow-starves-valve`: mostly under 0.4, and then 1.0 on most seeds |
| Demand far beyond capacity made the price of a busy relay dwarf that of a weak link, in the tree too | Heavy devices behind a full relay are planned for less | 4 of 10 ruined runs mended |

So most of the harm was done by the plan, before the lesser flows sent anything. The ration alone mended little: heavy valves on trial still ruined 11 seeds of 12.

**Not built.** Admitted valves are served by class at each hop, but no level sheds them. In an overload of admitted commands of one class, the controller's marks choose the victims. A loop's valves stay admitted when its sensors are shed: dropping them would free little air for readings, and leave the plant without manual control.

**What is left.** The valve is under 0.99 on 1 seed of 20 in `refused-flow-starves-valve`, on 4 in `refused-commands-starve-valve` and on 10 in `priority-inversion`. In the three such seeds that were traced, the first plan has an appointment over a link that fails half the time. Priority 3 costs over 0.04 on 6 drawn plants of 51, and refused flows on 3. Holding given-up readings to a tenth of a hop for 30 s after any loss halved a refused sensor's cost on a narrow band, but ruined one more seed of the bulky sensor, and was not kept.

**Taken back.** A relay with bulky children was held to sending for 40% of the cycle. That mended the test of many sensors on trial at one priority, but the valve of `refused-commands-starve-valve` then fell short on over half of 20 seeds, for 4.

## Later: dead valves, and flows behind a hog

[The plan's part](mesh-planning-for-overload.md) closed most of what was left. None of 50 drawn plants then had a cost over 0.04, with refused flows or with priority 3. That is tested, not proved: a lesser admitted command may still pre-empt a higher reading's slot.

**Eight dead valves** cost a sound one up to 0.14 (mean of 40 seeds). Each new plan gave them a fresh link, the last relay retried in every window and was deaf, and so in turn was each relay before it.

| | cost before, and after |
|---|---|
| valves that don't answer share one trickle (kept) | 0.054, 0.031 |
| parcels pause after a failure | 0.14, 0.14 to 0.17 |
| spare commands pause for one cycle, or two, as well | 0.14, 0.08 or 0.04 |
| two cycles, in which they don't ride in probes either (kept) | 0.14, 0.003 |

**A given-up flow ranks last,** so a light sensor of priority 0 carried nothing beside an admitted hog of priority 3. Ranking heavy flows that are not admitted after all light ones (61ac49ff) did not mend that, and took `priority0-overload` from 0.55 to 0.51. Kept: a slow, light sensor is shed only if its own priority is, and its readings still go last.
