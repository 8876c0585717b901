# Contention as a rival to the backbone

## Problem

The backbone arrived together with gains that need no appointments: proofs of life for each device, calmer upkeep, shorter readings and admission by one level. To see what
appointments are worth, the earlier router's way up was put back as `contention`, with all the rest shared through `GatedRouter`.

All figures are of alarms of 25 s, a minute after the first power, while the shared parts were still changing. One run's share moves by 0.05 with any change at all. "Works A" to "C" are cuts of two cells each.

## The comparison

Promised share, and the share of commands on time. One run each.

| site | 904b622 | `contention`, first | `contention`, last | the backbone, shortly before the last |
|---|---|---|---|---|
| works A | 0.75, 0.96 | 0.71, 0.82 | 0.67, 0.94 | 0.90, 1.00 |
| works B | 0.77, 0.99 | 0.60, 0.88 | 0.54, 0.99 | 0.73, 0.98 |
| works C | 0.68, 0.98 | 0.60, 0.95 | 0.58, 0.96 | 0.77, 0.99 |
| two cells of Marrowind | 0.997, 1.00 | 0.99, 1.00 | 0.985, 1.00 | |
| the same, 2 radios | 0.07, 0.95 | 0.09, 0.97 | 0.10, 0.97 | 0.73, 0.99 |
| `yard` 2 | | 0.99, 1.00 | 0.95, 1.00 | 0.98, 1.00 |
| `rack` 1 | | | 0.997, 1.00 | 1.00, 1.00 |
| `hall` 2, 7 channels | 0.79, 0.99 | 0.95, 1.00 | 0.87, 1.00 | 0.77, 0.99 |
| `skid` 2, 5 channels | | 0.02, 0.41 | 0.08, 0.53 | 0.14, 0.65 |

Contention wins only on `hall`, whose band is too narrow to halve. In the search below, `hall` 1 to 5 averaged 1.00, 0.90, 0.99, 0.98 and 1.00.

On works it stays under 904b622, although about as many messages are on time (0.75 to 0.81, against 0.74 to 0.82). Relays at a neck send for a third of their time, and half of their tries fail.
In the alarm's first seconds a quarter to a third of the load is marked for its misses. Those flows then get 75% to 90% through, which uses air and never passes a trial. 904b622's looser rules marked 14% and had them back in 6 s.

## Each change by itself

Single runs could not tell these apart. So every run drew each constant from two values at random, and a seed, and the effects were fitted by least squares. The standard error of an effect on the share is
0.007 to 0.009 on works (129 and 85 runs) and 0.005 on `hall` and `skid` (131 runs). With over 60 effects fitted, a few pass two errors by chance.

| change | works | `hall`, `skid` | kept |
|---|---|---|---|
| a detour costs 5 ms, not 10 or 12 | +0.015 | +0.002 | yes |
| the listening reserve's excess counts twice in the waste, not ten times | +0.013 | +0.001 | yes |
| a first backoff exponent of 1, not 3 (works) or 2 | +0.029 | +0.008 | no: the backbone shares it, and went from 0.860 to 0.848 on four sites |
| failed tries are believed at 0.4, not 0.8 (works) or 0.6 | +0.016 | -0.009 | no |
| waste costs more | +0.011, and -0.012 beyond 8 ms | +0.002 | no |
| a way costs more by how far its bound is over the time left | -0.013 | -0.006 | no |
| the path's waste raises the gate's level | 0.000 | +0.006 | no |
| a node favours the way that it took last | -0.017 | +0.003 | no |
| a toll for sending a reading back | +0.006 | -0.008 | no |
| readings don't pause for commands | +0.006, and valves -0.058 | -0.008 | no |
| any of five constants of holding | within 0.006 | within 0.005, for two | no |

Two more had one run on each works site. Leaving a relay a frame's time to pass a frame on cost 0.04, and a longer rest after a long frame fails cost 0.07.
The losers are in "Expose more of the contention router's choices for a search" and "Retune the contention router's prices".

## Wrong guesses

- That the listening reserve's pauses starved flows on trial. Three runs showed a gain of 0.04 without them, and the searches showed none.
- That the earlier router's signal, waste, would meet an alarm sooner than lateness does. It shed more and promised the same.
- That the bound would pick better ways. Forwarding by it lost a little in both searches, so here a path's mean decides only whether a reading hurries or is given up.
