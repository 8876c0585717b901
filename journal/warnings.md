# Marking a flow within 2 s of its first miss

Figures are from `tools/time_to_mark.py`, with 10 or 20 seeds, and from `punctual sim`. The radio is simulated. Other parts changed
between rows, so rows of one table are comparable and those of two are not.

## Problem

At 904b622, 41 to 100% of judged flows were marked in time. Under harmless loss, five hops kept only 65% of a fast sensor's or a valve's messages
promised. That second figure was the surprise: 3% of all messages missed with no fault at all, from fades of links with 7.5 dB to spare. No rule for
marking can keep a valve at q = 0.99 promised on such a path, so the path had to get better too.

A source judged its first hop by four overlapping tests, and a relay by a fifth. None saw the way down, or frames that were damaged after their acknowledgement.

## Who tells whom

| design | verdict |
|---|---|
| the relay reports itself, and the controller finds the flows behind it | not built: the controller knows only first hops, and none of a repeater |
| the verdict goes down to the sources in acknowledgements | not built: a slow flow hears one in 1.35 s, at each hop |
| end-to-end probes | not built: they load the whole path when the cause is load |
| the relay stamps what passes (kept) | either news comes within 1.35 s and has the stamp, or the lease runs out |

A relay does not know D, so its stamp can't be a verdict. Asking for a miss as well removed every rule about deadlines from the mesh. The exception is a deadline of
32 ms or less, for which the controller takes the warning alone.

## What each part gave

Five hops. The worst of the five flows.

| design | within 2 s | promised under harmless loss | the valve's misses there |
|---|---|---|---|
| 904b622 | 0.41 | 0.65 | 3.0% |
| a second channel, changed blindly, and no rule at the controller ("Let each hop judge itself, and warn on the messages that pass") | 0.39 | 0.93 | 1.2% |
| both ends in step, and a warning with a miss marks | 0.99 | 0.92 | 0.8% |
| damaged frames are asked for again | 0.98 | 0.94 | 1.2% |
| failures on two channels are not waste; more evidence for a warning (kept) | 1.00 | 0.97 | 0.6 to 1.1% |

One damaged heartbeat had been enough to mark a slow flow: the repeats took the 4 s sensor from 0.935 to 0.995. Waste had made the valve bundle its receipts, which
sampled the link too seldom to see a fade coming. With 60 seeds, the valve kept 0.97 with a second channel from 4.5 dB, 0.95 from 3.5 and 0.89 from 5.5. Turns of 11 ms
gave 0.67, probably because a command is at a dead end after eight failures.

## What it costs

The first version was ruinous in crowds. On `yard` 2 the alarm's share fell from 0.94 to 0.84 with probes alone, and on `hall` 2 from 0.86 to 0.75. So a probe's
failure no longer counts against its link, and a node that often finds its channel busy neither probes nor leaves its channel. One run of these sites is good to about 0.05.

| alarm, seed 1 | no probes, warnings or second channel | as kept |
|---|---|---|
| `hall` 2, 3 | 0.78, 0.84 | 0.84, 0.89 |
| `yard` 1, 2, 3 | 0.83, 0.85, 0.87 | 0.91, 0.89, 0.84 |
| `rack` 1 | 0.995 | 0.996 |
| Marrowind; its loops | 0.985; 39 | 0.983; 36 |

On Marrowind the warnings come from far devices whose links are all faint.

| sum for a warning; weight of a faint success | share | loops | marks for `weak_link` |
|---|---|---|---|
| 9; 0.2 | 0.974 | 32 | 166 |
| 9; 0.1 | 0.979 | 37 | 100 |
| 16; 0.1 (kept) | 0.984 | 38 | 78 |
| 24; 0.1 | 0.983 | 40 | 72 |

With 16 the fast sensor at three hops is marked in time in 96% of its trials, so 24 was not taken.

One miss and a warning at first held a fast flow out for as long as the warnings lasted, though it has 40 samples in 2 s. Now it takes a share of those, and 40 messages end it.

| misses that convict at 50 ms | share on two cells of Marrowind, 3 seeds each | in time at three hops: 20 seeds; 50 |
|---|---|---|
| 1, for 30 s | 0.982 (one seed each, with the test and ledger as they were) | 0.96; 0.98 |
| 2 (kept) | 0.990 | 0.96; 0.98 |
| 3 | 0.992 | 0.93; 0.97 |
| 4 | 0.992 (one seed each) | 0.91; 0.95 |

Full air for every marked flow raised the share on time in crowds by up to 0.03, but lowered the promised share by 0.01 to 0.04, and the valves' too. It was not kept.

A flow that a warning had marked went in spare room, lost readings there, and so stayed convicted. Now a fast flow's trial runs meanwhile, with a trial's turns of air. A slow flow passed it on no evidence, and was left out after these runs.

| a flow that a warning has marked | Marrowind `alarm`, seed 2; its loops | two cells of Marrowind, 6 runs | `yard` 2, 2 runs; its valves | two cells of `works` |
|---|---|---|---|---|
| goes in spare room | 0.977; 38 | 0.990 | 0.82; 0.987 | 0.72, 0.60 |
| has full air | 0.985; 40 | 0.992 | 0.81; 0.956 | 0.70, 0.64 |
| is on trial | 0.991; 40 | 0.990 | 0.86; 0.997 | 0.72, 0.54 |

As kept, for fast flows only, Marrowind has 0.986 and 0.984 on seeds 1 and 2, with 38 loops. That misses the target of 0.99, and only 0.993 and 0.991 are on time.

A wrong guess: every frame that failed its tag was at first taken for damage. Replays then raised warnings, and repeats of them fed on themselves. Now its clock and number must be those of a new frame.

## A note in flash

A bit for "bursting" says nothing of when: a sensor that was cut off may burst and calm down before it restarts. So the flash holds the serial from which it has been steady.
One serial serves all of a device's flows, so a slow flow beside a bursting one is still charged in full. A Linux host does not sync the note, since that would hold
up an alarm's first reading, and so can't use it after its own loss of power.
