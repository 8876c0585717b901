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

## Where the share goes on `works`

A temporary trace followed every try, and each message was set against its flow's state. Alarms lasted 20 s, and **each figure is one run.**

| 2 radios, at e03fee12 | layout 1 | layout 2 |
|---|---|---|
| promised and on time | 0.786 | 0.744 |
| promised and missed | 0.015 | 0.012 |
| out since before the alarm, by the router's verdict | 0.084 | 0.113 |
| shed, or out by a verdict, in the alarm | 0.069 | 0.101 |
| marked for misses | 0.039 | 0.024 |

On layout 1 the prototype has 0.985, and 0.99 of its frames to gateways succeed. Ours had 0.935 on layout 2, where commands pre-empt about 3 of the 55 slots of a cycle.
A last hop that fails more than 1 - q adds a cycle to every bound behind it (worked out). The prototype's gateways send 2.1 commands a frame, and ours 1.2.

The next table has means over three plants of two cells each, cut from these layouts, with 25 s of alarm. They do worse than the whole sites.

| | share | priority 0 |
|---|---|---|
| as kept | 0.66 | 0.90 |
| a ceiling: no shedding | 0.61 | 0.87 |
| a ceiling: readings ignore their bound | 0.72 | 0.90 |
| a ceiling: a gateway's commands never pre-empt | 0.82 | 0.71 |
| all three | 0.84 | 0.72 |
| a link that would wait for a clear window does not pre-empt to go ahead of another | 0.67 | 0.94 |
| that, with one gap a radio | 0.64 | 0.88 |
| that, with nine slots and six gaps a gateway | 0.66 | 0.97 |
| that, with pre-empting six times as dear, and 4.5 ms in hand for 8 | 0.77 | 0.88 |
| the last, with nine slots | 0.73 | 0.89 |
| the last but one, with busy relays costing a command 25 for 80 | 0.81 | 0.88 |

**Pre-empting is the largest cause, and is not cured.** Commands reach a gateway with about 20 ms of slack, so waiting for gaps costs priority 0.
None of these rows was kept. The lower cost of busy relays, by itself on seven whole sites, gave 0.824 for 0.832, and 0.78 of the loops for 0.85.

## Slots are shared out while the tree grows

A child took its rounded number of slots, so the search could not trade one relay's second slot for another relay. Slots were planned for 5 to 12 messages a cycle.
Each child now has one, and the price of overfilling is that of the best sharing of the rest, at a weight of 20 for 3. Layout 2 has 42 nodes in its first ring, for 39.
**The guess that uneven slots were the main loss was wrong.** The share hardly moved, and `any` 4 lost for a reason that was not traced.

| share | before | this change | with readings' retries asking their bound |
|---|---|---|---|
| `works` 1 and 2 | 0.786, 0.744 | not run alone | 0.769, 0.779 |
| `skid` | 0.958 | | 0.977 |
| `any` 4, three seeds | 0.85, 0.82, 0.86 | | 0.70, 0.77, 0.80 |
| `any` 5, three seeds | 0.78, 0.84, 0.72 | | 0.75, 0.85, 0.75 |
| `any` 9 | 0.831 | | 0.858 |

## Sharing slots out in the tree search was taken back

Commit 5e4ab0fb showed no gain on `works`, and cost `any` 4 about 0.08 on each of three seeds. The strict retries stay.

Swarm seed 24 leaves a flow out both before the strict retries and with this commit, and passes with the strict retries alone. Its cause was not traced, so that pass is a new draw and no fix.
