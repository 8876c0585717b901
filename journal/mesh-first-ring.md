# A full gateway's cycle

**The problem.** A gateway with two radios sent 27 frames a second over its own appointments, nearly always the same ones.
Those relays succeeded in 0.6 of their tries, and their branches were shed. With pre-empting switched off, eight cells went from a share of
0.59 to 0.74, and priority 0 from 0.52 to 0.26. So commands need more gaps, and a ban is no answer.

**How it was measured.** Four cells of Marrowind and four of `works` were cut out as plants of their own, with 15 s of alarm after a cold start.
Each figure is the mean of one audited run of each. Any change redraws the plans and moves a mean by about 0.04, so **single steps are near the noise.**
Other parts changed between the groups: compare only within one. The cells that were tuned on are the cells that are reported.

| | share | priority 0 | kept |
|---|---|---|---|
| one gap of 18% a radio | 0.76 | 0.87 | |
| five whole slots, and one gap of all the rest | 0.73 | 0.94 | |
| the same, with pre-empting 20 ms dearer | 0.75 | 0.91 | no |
| the same, and a queue is no reason to pre-empt | 0.76 | 0.93 | no |
| five slots and two gaps | 0.82 | 0.93 | yes |
| four slots and two gaps | 0.75 | 0.98 | no |

| each on top of what was kept | share | priority 0 | kept |
|---|---|---|---|
| five slots and two gaps | 0.75 | 0.96 | |
| a failed change of channel is retried on the old one first | 0.76 | 0.93 | yes |
| a first-ring link's failures cost 10 or 3, for 36 | 0.81, 0.81 | 0.95, 0.98 | 8 |
| a hop costs 0.08 or 0.16, for 0.03 | 0.85, 0.82 | 0.97, 0.94 | 0.1 |
| planning for 0.65 of the gateway's time, for 0.78, at those two costs | 0.84, 0.86 | 0.97, 0.92 | 0.7 |
| planning for 1.1 of it, at the old cost | 0.70 | 0.84 | no |

The high price of failures had left `works` five or six relays a gateway, each with two slots and no time for anything else.
On four runs of `hall`, a hop's cost of 0.12 gave 0.939 for 0.945.

| | share | priority 0 | kept |
|---|---|---|---|
| all of the above | 0.83 | 0.98 | |
| no second slot that shortens a sibling's | 0.87 | 0.98 | yes |
| and a price on fill from 0.3 up, not 0.7, at a weight of 3 or 10 | 0.84, 0.88 | 0.97, 0.98 | no |
| and from 0 up, at 25 | 0.78 | 0.93 | no |

Sharing by expected load had given light relays 30 ticks, or three readings. They vary most, and take their siblings' overflow.

**Whole sites,** one run each, as share and priority 0, with other parts' changes of the same hours:

| 2 radios | at 11ce0cc | before the last step | after it |
|---|---|---|---|
| Marrowind | 0.69, 0.66 | 0.79, 0.92 | 0.84, 0.93 |
| `works` 1 | 0.43, 0.45 | 0.72, 0.85 | 0.72, 0.84 |

## What is left

- Cells without valves reach 0.96. On Marrowind, gateways still pre-empt 44 times a second. Four links made over half of that, and parcels about a third.
- A whole site does worse than its cells alone. Why was not traced.
- Slow flows with a D of 120 ms are refused in the calm by their bound, and are then out when the alarm begins.
- Overflow to a sibling succeeds 0.75 to 0.8 of the time, against the prototype's 0.94 to 0.97.

**Not built: lending slots from cycle to cycle.** Ten relays fill a gateway's ten slots, so there is none to lend, and a frame can't grow past its slot.
A first-ring relay is also busy for 60 to 70% of the cycle, so few lent times would suit it.
