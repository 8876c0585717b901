# Bits and guards on the last hop

**The problem.** With two radios a gateway, Marrowind's alarm had a share of 0.69, where a prototype had 0.999 on the same site.
Every frame was traced. All figures here are single runs: 15 s of alarm from a cold start, and the prototype's own 10 s.

| Marrowind, 2 radios | prototype | at 11ce0cc | after this and mesh-first-ring.md |
|---|---|---|---|
| first-ring appointments that succeed | 0.985 | 0.895 | 0.945 |
| frames a second that gateways send pre-empting | not counted | 161 | 44 |
| in full frames: messages whose tag is merged | all readings | 0.65 | 0.86 |
| bits a message, besides its payload | 28 for a reading | 46 | 38 |
| messages in a full frame | 12 | 9.7 | 10.6 |
| ticks for a full slot | | 54 | 51 |

The last column has other changes to commands and grants too. It counts a frame as full only if it left a message behind.
A cell of Marrowind without valves reached 0.95 merged, 30 bits and 12.2 messages.

**The roofline** (worked out). Two radios with five full slots each take 303 frames a second, of 850 bits after header and tags.
A brief reading of 5 bytes takes about 62, so a gateway can take 3,940 a second. An even share of the alarm is 1,950.
On `works` a frame holds 11, or 3,330 a second. So the mean load fits well, and losses come from failed slots and uneven relays.
A burst in one unit can offer a cell over 3,900, which needs fewer bits or a wider spread over cells.

## What changed

| change | reason | what it gained |
|---|---|---|
| A frame's plain readings share one pattern, with lengths as offsets from the least | Four sizes in turn cost 7 bits a head | 4 bits a head (worked out) |
| Flows go as exponential Golomb steps, and a proof has a head of its own | A heartbeat took 88 bits | about 41 when merged (worked out) |
| A gateway guesses a serial by whether the reading set out after the last one heard | Two losses in a row ended a flow's merging, just where room was short | up to 7 are bridged |
| A slow flow's first 16 serials are merged while they rise | They were barred for minutes, for fear of a restart | |
| One guard a slot, of 80 µs at 40 ppm | The next slot's guard covers a late one's end | 3 ticks a slot. On `hall`, tries lost to a foreign frame fell from 2.9% to 1.1% |

The first four were measured only together: on one cell, full frames went from 0.86 merged and 10.6 messages to 0.90 and 11.3.
The first of those runs had pre-empting switched off.

**The share did not move:** 0.59 before and 0.62 after, on eight cells, which is within the noise. The shorter slot had brought
a fault into the scheduler that hid any gain: bugs/adjacent-slots-seem-to-collide.md.

The old mesh keeps the old code and the old rule for merging, in copies that go when it does.

## Not built

| option | gain, on paper | why not |
|---|---|---|
| The gateway takes lengths from its directory | 4 bits of 75 on `works` | One flow that is being changed would spoil whole frames |
| A dictionary of flows for each link | 6 to 10 bits | It needs a reset after every false acknowledgement |
| A relay shortens the serials of vital readings | 2 to 3 bits | Small beside the failures |
| Merged tags for spare readings | 32 bits of each | Flows with wrong keys are spare. It would help a refused flow to prove itself |
