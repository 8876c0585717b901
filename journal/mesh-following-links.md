# Following links and noise after the survey

## Problem

The survey was taken once. A gateway's only repair was a whole plan for a small region, and it avoided a broken link for five minutes.
Figures are promised shares from `punctual sim --router planned`. Other parts of the mesh changed between the two columns.

| case | at 11ce0cc, seed 1 | now, on 20 seeds | seeds at 0.99 |
|---|---|---|---|
| `wifi-after-start` | 0.53 | 0.993 to 1 | 20 |
| `half-made-change` | 0.19 | 0.930, and else 0.993 to 1 | 19 |
| `late-branch` | 0.94 | 0.980 to 1 | 16 |
| `one-way-trace` | 1 | 1 | 20 |
| `clock-ppm-flicker`, whose valve keeps freezing | 0.34, on seed 4 | 0.40 to 0.54, where bb34710 has 0.16 | only its promises count, and they are kept |

## Noise

| option | verdict |
|---|---|
| a silent time for the whole plant | not built. Sixteen samples a second would cost about 1% of all slots, and delay every command at once |
| counted delivery alone | not built. It finds one channel of one link at a time, so half a band would take many plans |
| spot checks in gaps, then a scan that compares each channel with the calmest | kept. It takes no air. With it, six seeds of a shortened `wifi-after-start` gave 0.96 to 1 |

- Three samples every 2 s raised an idle device's wake-ups from about 2 a second to 3.5. They now come every 4 s, and sooner while a link is broken.
- A sample waits for an open window, and a timed frame waits for the sample. Marrowind lost about 20 slots a second that way, so samples now keep clear of both.
- On three channels, `colliding-cells` took its own crowd for noise, and made three whole plans in a minute. A few nodes' noise now counts only if links break too.

## Newcomers

A late device knew each neighbour from about one beacon. Its neighbours' reports lacked it, so the planner also took its links for one-way.
Gateways now ask a device that has no part to probe: it has each good neighbour answer once on every channel.
Probing unasked was not built, since hundreds of restarted devices would all do it. A boot count can't tell the two apart, since a device may have run on a bench.

| step | `late-branch` |
|---|---|
| probing, with requests sent over any named link | 0.72 to 0.97 |
| requests over strong links, few calls to weak neighbours, and good links first in a patch | 0.88 to 0.996 |
| a part waits until the relays before it have theirs, and its last hop skips the windows that a device without a plan does not open | 0.990 to 1 on 12 seeds, and 0.968 at worst on 20 |

The guess was that the thin survey did the harm. Most of it was delivery: pieces piled up before a relay that lacked its own part, expired and were repeated.
On the slow seeds that were traced, a survey came late, and the flows were still on trial when the score began.

## Lost links

A link is lost after 1.3 s in which every try fails. One that fails only most tries is lost once its neighbour's beacons fail too, since it may only be in a crowd.
It has mended when it works in its slots again, or when two beacons arrive at about their old strength. A timer was the other choice, and would try a dead relay again and again.
Beacons can't show that a link works in one direction only, so each relapse holds it out twice as long.

## Patches

`mend_plan` keeps every slot that it can, moves subtrees, and reroutes a valve only if it has no working detour. Repairs did harm before they did good.
The site is `hall` 4, with two radios and Wi-Fi, which loses a gateway in calm. Three seeds each:

| | shares |
|---|---|
| no repairs | 0.95, 0.89, 0.92 |
| a patch for each loss, and a whole plan for a few changes | 0.35, 0.00, 0.01 |
| whole plans alone | 0.69, 0.69, 0.80 |
| patches, and a whole plan only if a quarter of a large region has changed | 0.97, 0.68, 0.93 |
| also small patches, for confirmed losses only, and none while many links break (kept) | 0.97, 0.96, 0.98 |

One new appointment displaced 20 to 70 senders' windows, so moving one relay changed up to 59 parts. Appointments now take only time that no window has.
A patch then changes 2 to 16 parts. But on the three sites below no appointment found room, so a moved subtree has only windows.

Each gateway's busiest relay dies 5 s into an alarm of 24 s. One run each, on two builds:

| | with patches | planned rescue links alone | no death, second build |
|---|---|---|---|
| `hall` 1 | 0.961, 0.926 | 0.932, 0.939 | 0.947 |
| `yard` 1 | 0.989, 0.976 | 0.987, 0.979 | 0.990 |
| `rack` 1 | 0.985, 0.973 | 0.997, 0.989 | 0.999 |

A build between those two gave `yard` 0.917 with patches. **So patches don't beat rescue links at the peak,** probably because those spread a subtree over several parents.
They are kept since grants and parts go down by way of parents, and since a leaf may have no rescue link.

## Measured links and noise

| | planned | bb34710 |
|---|---|---|
| the Grenoble trace, with two choices of three gateways, and three seeds each | 1 in all | 0.85 once, and else 1 |
| the pilot under the Meyer trace | 0.67 and 0.59, valves 0.79 and 0.67 | 0.47, valves 0.24 |

## What is left

- When half of `hall` 1, `yard` 1 or `any` 10 restarts in the alarm, 80% to 93% of messages are on time 17 s later. The pace of delivery probably binds.
- Marrowind's `interference` stays at 0.966, though its valves rose from 0.992 to 0.999. Nearly all of the loss is `busy_relay` and `path_too_slow` marks on slow flows.
  At 11ce0cc, 99.4% of that class's readings were on time, and 50 to 80 flows were marked before the welder or the tanker came.
- No survey is kept on disk. The pilot is admitted after 12 s, 197 devices of `hall` after 17 s, and 95% of Marrowind after 52 s.
