# Bounds from distributions: setbacks up, and quantile curves down

## The problem

The router bounded a path by two moments and one exponential moment, over the last 2 to 4 s. Three things made that loose.

- A quiet hop was mostly its prior, and one meter served every neighbour.
- With a tenth of all frames lost, 19% of tries go unanswered, but nearly half of those have arrived. On five hops, that turns a true 2.6% of readings with three failures into 13%.
- Chebyshev's bound is over three cycles where the true quantile is two.

A bound that is too high does harm twice. It holds slow flows out, and it makes messages go last or spill into windows.

## The design

| piece | does |
|---|---|
| `DelayMeter` | keeps a histogram for each neighbour, which fades over 16 s. Its chances are moved into Wilson's interval of the last 2 s, so a sudden change shows at once. Drops count only for those seconds, since an outage says nothing of the time after it |
| `UnansweredTries` | A receiver reports the share r of its frames that are repeats, which is its share of lost acknowledgements. If a share u of tries is unanswered, one of those has arrived with the chance (1 - u) r / ((1 - r) u), and at most a half. The message is a sample with that weight |
| `PathDelay`, for readings | a base, and Poisson rates of setbacks of 1/4, 1/2, 1, 2 and 4 cycles, and of drops |
| `DelayCurve`, for commands | six quantiles, with an exponential fall between them, put off until the curve lies above the true one |

News grew from 6 bytes to 9, or 7 where nothing is queued or shed. A busy gateway gave no news at all, so it now does in one cycle of 64, which costs its links 0.25% of their room.

**Why setbacks bound a hop.** Let T be the chance that the hop exceeds its base by more than the next shorter setback. Give the setbacks of this length and all longer ones the total rate -ln(1 - T).
Then the longest setback alone is as likely as the delay to exceed any time, and their sum is no less. That order holds for sums of independent hops, and Poisson rates add. So six numbers carry the convolution, and no hop's rounding is rounded again.
The price is two setbacks on one hop, which can't happen: five hops that each fail a tenth get 3.4% for the true 2.6%.

A sensor's verdict counts on four fifths of the misses that q allows. At the full allowance, one run had 94.4% within the bound, since the chances are estimates.
Runs of 10,000 readings on a chain, with 3 to 30% lost on one hop, had 95.5 to 98.4% within the bound at q = 0.95 even without that margin, and 99.04 to 99.9% at q = 0.99.

## Readings

The first 30 s of an alarm, one run each. "Lossy" loses a tenth of all frames. A third is two of Marrowind's gateways with their devices. The second column also has [proofs that end with their path](path-proofs.md#it-does-now).
The meter, the repeats and the setbacks were built together, and their separate gains were not measured.

| share / on time / flows that chatter | moments | setbacks |
|---|---|---|
| third, lossy | 70.0 / 87.5 / 25 | 71.4 / 86.0 / 15 |
| `yard`, lossy | 83.9 / 92.2 / 13 | 87.5 / 93.0 / 10 |
| `skid`, lossy | 43.7 / 75.3 / 21 | 49.7 / 76.7 / 33 |
| `rack`, lossy | 80.1 / 88.5 / 13 | 81.1 / 87.9 / 8 |
| `hall`, lossy | 67.2 / 82.8 / 32 | 80.8 / 87.0 / 7 |
| `any` 5 | 75.4 / 82.0 / 10 | 77.5 / 83.1 / 6 |
| `any` 7 | 66.9 / 73.0 / 2 | 69.7 / 74.5 / 4 |
| third, 2 radios | 94.8 / 97.1 / 9 | 97.5 / 98.9 / 7 |
| **mean, or sum** | **72.7 / 84.8 / 125** | **76.9 / 85.9 / 90** |

Messages held out although their flow met q went from 1.6% to 0.7%. Two sites have fewer on time, probably since a reading that fits waits for its appointment, where the loose bound made it spill.

## Commands

The first guess was that setbacks would serve commands too. **They were worse than Chernoff's bound.** A command's hop takes 2 to 8 ms with no failure at all, and a base at the top of that spread loses 3 ms at each hop.

| on cuts of `works` with two gateways and 2 radios: priority 0 | cut A | cut B |
|---|---|---|
| Chernoff, at 10 a cycle | 93.6 | 99.4 |
| setbacks | 62.8 | 71.4 |
| setbacks on a Chernoff bound of the usual spread, at 12 a cycle | 60.9 | 93.3 |
| that at 10, without waits by choice, and with the split that gives the least bound | 94.2 | 97.3 |

So the hops' delays were traced, and random paths of them bounded in each way. These are means at q = 0.99, in ms.

| hops | exact | six quantiles | Chernoff at its best | as it was | | lossy: exact | six quantiles | as it was |
|---|---|---|---|---|---|---|---|---|
| 1 | 11.3 | 11.3 | 14.0 | 21.0 | | 14.7 | 14.7 | 23.1 |
| 3 | 24.5 | 26.0 | 29.0 | 32.1 | | 31.2 | 32.7 | 39.3 |
| 5 | 37.4 | 39.4 | 43.5 | 44.5 | | 44.6 | 46.6 | 56.1 |
| 7 | 47.6 | 50.0 | 55.0 | 55.4 | | 59.7 | 62.0 | 76.7 |

A normal curve for the usual spread would be tight too, but is no inequality. Quantiles at fixed levels would be loose for readings, since a delay of whole cycles falls between them. So each direction has its own form, from the same meter.
On random shapes of path, the curve is 1.12 times the true quantile at q = 0.99.

| four cuts of `works` with 2 radios, and lossy `skid` | share | priority 0 | loops | commands that miss |
|---|---|---|---|---|
| Chernoff | 85.3 | 92.1 | 68.7 | 2.10% |
| the curve | 86.6 | 93.4 | 66.8 | 1.37% |
| the curve, and 8 ms of slack in hand for 3 | 84.2 | 94.0 | 73.9 | 1.60% |

The gain in share is within the noise of five runs.

## Later steps

**Against Chebyshev's bound on the same measurements** (`mesh.upward.chebyshev` and `mesh.downward.chebyshev`), on four lossy sites and two cuts of `works` with 2 radios. This is the gain of the inequality alone.

| | share | on time | priority 0 | loops | held out but met | flows that chatter |
|---|---|---|---|---|---|---|
| Chebyshev | 75.5 | 87.1 | 87.6 | 44.0 | 1.7 | 23 |
| distributions | 83.6 | 89.9 | 95.3 | 69.1 | 0.9 | 22 |
| on unused layouts, four lossy and four of `any`: Chebyshev | 89.0 | 95.3 | 94.7 | 77.8 | 1.2 | 32 |
| the same: distributions | 92.5 | 96.1 | 98.6 | 86.0 | 0.9 | 19 |

All of that second gain is on the lossy sites. On `any`, the share changed by -1.3, -1.2, 0 and +2.0 points, and two sites held fewer loops.

**The two errors of admission,** by `tools/needless_marks.py`, before the steps below. The aim was under 2% for each.

| | lossy `hall` | lossy third | cut A of `works`, lossy | the same, with 2 radios and no loss |
|---|---|---|---|---|
| held out but met | 1.8% | 0.6% | 0.3% | 0.3% |
| promised but missed | 1.0% | 1.5% | 7.0% | 5.3% |
| of 25 flows that were not held, those that could be met by force | 18 | 16 | 5 | 5 |

The flows that are not held are mostly slow, with a few dozen messages or fewer, so meeting q by force says little of each.

| step | result |
|---|---|
| A slow sensor stays admitted while its bound fits without the margin | On those six sites, flows that chatter went from 32 to 12. But a test showed that such a bound is not always kept, so it was undone |
| A doubt lasts while the bound is over 0.9 D, for 16 s at most (kept) | 32 to 22, with other changes to the mesh between the runs |
| A delay of 4 to 24 cycles is a stall, and no drop (kept; one bit of news) | On lossy `hall`, the rows of status that doubt a flow of <2 s, 0.998> went from 88 to 2 |
| A hop's base is the one with the least mean and two deviations, not its median | That was tight for one hop and loose for ten: a hop that delayed a fifth of its readings by 16 ms got that as its base. On `herd`, late flows on the seeds that the gate counts were 1.38 with it and 1.19 without. Undone; the two comparisons with Chebyshev above were made with it |
| A command's tries count for no longer than they took (kept) | A relay that is still giving a long acknowledgement misses its next window, and that counted as a failed try. The prior of the short record had hidden it. On a quiet path of ten hops the bound was 53 ms for a true 40, and the valve had 88% on time, not 100%. The figures for commands above are from before this |
| Links that carry commands keep close clocks, which should save 0.5 ms a hop | Share 84.7 to 84.8, and as many commands missed. Not kept |

`time_to_mark.py` still passes: 96 to 100% within 2 s, and 98% or more promised under harmless loss. That was before stalls.

## What stands in the way

- **Going last is a cliff.** With commands forwarded at q = 0.5, which breaks the rule, cuts A and B lost 0.15% and 0.02% of their commands, against 1.1% and 0.27%. Each hop asks for q again, so a command that has had one failure may go last, though it would nearly always have been in time.
- **Marks are now mostly right.** On full `works` with 2 radios, and `works` and Marrowind under loss, about 11.5% of messages were on time and not promised. Of those 11.5 points, 9 belonged to flows that missed more than twice what q allows, and under 1 to flows that met q. Shorter trials would only promise flows that fail. The rest must come from delivery.
- **Very slow sensors near their deadline.** On lossy `hall`, about 90 of 1,277 flows were held out with no miss. Those that were read send every 35 s, so a proof takes six minutes. Probes with their deadline would tell sooner, but `hall` has the least air for them.
- **A command that is held up for two cycles at one hop counts as dropped,** whatever its deadline.
- **Flows are still promised that then miss.** A bound from the calm can't know an alarm's overload, and the flow is marked only once its misses show.

A tester, a model, ran two faults against the first version: a burst of 25% loss, and a lost gateway with loss and damage. That took 5 minutes, not the usual 20. No promise broke, but there were 12 to 17% more promised misses.
The long record may have been slow to follow, so it now must agree within two standard errors, not three. Those two runs were not repeated.
