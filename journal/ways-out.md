# Ways round a gateway's death

**Choice: each node plans its way out beforehand, surveys the weak links that it rests on, and keeps to it for 5 s after the death.** It is used under the backbone.

Figures are of the pilot, on 40 to 100 fresh seeds each, and good to about 0.04. "Back" is the share of the dead gateway's sensors that are admitted 5 s later.

## Problem

The gate `failover.herd` was red. GW-1's cluster has one way out, over two links of about 2 dB, beside half a dozen links of -2 to -6 dB that are sometimes heard.
With that gateway never there, the cluster had only 0.65 on time. After a death, 0.38 were back.

Traces of each node's parent, rank and appointments showed five causes.

1. A neck with sound appointments lost its rank whenever its parent's home channel faded.
2. Hopeless links drew the whole cluster, since one lucky frame made them look like the good ones. With them hidden by hand, as an experiment, 0.97 was on time.
3. A weak link's home channel could be faded for seconds, and an appointment can only be asked for there.
4. A whole cell that looked for ways at once made loops, and counted up for seconds.
5. A stray 5-byte acknowledgement, or an answer from just before the death, disproved the news of it.

## Designs

| design | back |
|---|---|
| as it was: a flood of beacons after the death | 0.38 |
| no appointments at all | 0.34 |
| **Repair the flood.** Ranks rest on appointments, a second channel for first contact, flatter trees | 0.58 |
| the same, with Babel's rule against loops, on the gateway's pulse | 0.42 to 0.58 |
| the same, with hopeless links hidden by hand | 0.57 to 0.67 |
| **Hop on every try,** tried by making fades independent | 0.41 |
| **Ways out planned beforehand,** by the links' usual estimates | 0.57 |
| with a survey of weak links, and listening out | 0.79 |
| with the node keeping to its planned parent | 0.88 |
| with hellos that name the next hop, sent until acknowledged | 0.92 |
| with hints from lonely nodes, and longer surveys where a node depends on the link | 0.94 |

`crash-in-alarm` went from 0.91 to 0.98. Anchoring a rank on appointments, by itself, took the steady cluster from 0.65 to 0.89 on time, and did nothing for the failover.
The losing designs were rough edits of one working copy, and were not committed.

No single change below moved either scenario by more than its error of 0.03, over 360 runs with each switched at random. Those left out were: a limit on rising hop counts, more witnesses,
a larger ration of beacons, appointments for every weak link, a price on depth, a survey before any move to a weak parent, and longer-lived answers.

### The constants, over 29,000 runs

Three rounds switched each of 17 to 19 constants at random, on 6,600 to 8,600 fresh seeds of `herd` and a third as many of `crash-in-alarm`. Each effect is the constant's own, good to 0.004.

| change | `herd` | `crash-in-alarm` | kept |
|---|---|---|---|
| A link that is mostly faded costs 200 ranks a share, not 100 | +0.028 | +0.010 | yes |
| the same, 150 for 200; 400 for 100 | +0.002; +0.003 | -0.002; +0.001 | no |
| A lonely node's repeats slow by 5%, not 15% | +0.010, +0.005, +0.009 | +0.006, 0, +0.001 | yes |
| The choice of a channel counted as 1 dB, not 2 | -0.018 | -0.007 | no |
| A short cut to a nearer solid neighbour during the turnover | 0 | -0.009 | no |
| Two dozen others: times, witnesses, what counts as solid or as news | within 0.009 | within 0.009 | no |

So the cost of a weak link has a peak. Too low, a hopeless one is chosen. Why too high also loses was not traced.
The second round ran a stale binary, in which seven of its switches did nothing. They read from -0.006 to +0.006, which confirms the error.

### Planning in a crowd

Control took 16% of the air in the regression test's alarm, whose limit is 11%. A count of frames by cause gave planning a third of that: in 15 s, 3,900 hellos, 2,500 visits and 3,100 beacons.
Such a mesh is crowded even before its alarm. On that plant of 860 devices, ten fresh seeds, good to about 0.003 with eight radios and 0.015 with two:

| rule | share, 8 radios | control | share, 2 radios | control |
|---|---|---|---|---|
| a crowded node changes its way only when it no longer holds | 0.978 | 15.5% | 0.644 | 21.9% |
| **it does not plan at all** | 0.990 | 11.5% | 0.697 | 16.4% |
| and shed flows ask for their level ([shed-flows.md](shed-flows.md)) | 0.989 | 11.5% | 0.674 | 16.9% |
| **and it puts off its third sweep of beacons** | 0.987 | 10.2% | 0.706 | 15.1% |

On the pilot, not planning in a crowd changed `herd` by +0.002 and `crash-in-alarm` by +0.013. Putting off the sweep cost `herd` 0.010, with an error of 0.006.
Dropping one kind of frame at a time (repeats, visits, sweeps, further hellos) saved no more than 1.4 points of air each. The price is that a large, busy mesh has few planned ways, as `PlannedWay.KnownIssueIsNeverMadeInACrowdedMesh` shows.

## Wrong guesses

- **That the gate could not be met,** since the steady state was itself under 0.95. Refusing appointments under 3 dB would have made the cluster count as having no path, and turned the
  gate green. It cost 0.055 of the mean share on six sites, and was dropped.
- **That planning is cheap.** Twice. The first version cost 0.11 of the share on two radios: a fifth of Marrowind's nodes surveyed, repeated beacons or listened out during the alarm.
  Surveying only without a solid way, and thrift in a crowd, took visits from 9,200 to 1,600 in 28 s on two cells. That still cost 0.05, as above.
- **That a parent's answer was lost on the air.** A child whose only free time was the slot just booked for it got that slot's bare acknowledgement, and never learnt of the booking.

## What binds

This was before the [later fixes](bugs/herd-way-out-unknown.md).

The gate judges five seeds together, and one seed in which the cluster is not back fails it. That still happens to about one seed in twenty, so **about a quarter of all batches of `herd` would fail.**
The causes left are a way out that was never heard or was misjudged by its survey, and a first appointment that takes seconds to agree over a link that loses most tries.

On `yard` and `rack` a death is not cured by this: the share is the same as before, since the chains that are left can't carry the load.
