# A gateway's time, and admission by capacity

**Choice: fixed appointments, which the gateway shares out by load. Its commands take the appointment that can best be spared, its cell pays a toll when it is too full, and each relay admits
what its appointments are known to carry.** The rival, in which the gateway picks whom to hear in each cycle, lost. The targets for one and two radios and for the peak are still missed. The last section says what binds.

Figures are simulated promised shares, with the valves' after a slash. Unless said, they are of 25 s alarms, cold, on cuts of two cells: A and B of Marrowind, and C and D of `works`. A single run varies by 0.06,
and the transport changed between tables, so compare only within one. A is 6% busier than Marrowind's mean cell.

## Problem

Marrowind's alarm got 0.82 with two radios a gateway, and 0.21 with one. I logged every try with the air's own cause of failure, and every drop with the tries before it.

| ticks a cycle, for each gateway | A, 2 radios | C, 2 radios | A, 1 radio |
|---|---|---|---|
| there are | 128 | 128 | 64 |
| messages in appointments | 46 | 43 | 20 |
| their headers, acknowledgements and turns | 32 | 30 | 13 |
| appointments' unused ends, and unbooked ones | 22 | 27 | 17 |
| commands, in 3.5 to 4 frames of about one each | 18 | 19 | 17 |
| appointments that fail | 7% | 8% | 17% |
| of those, while the gateway sends or turns | 3% | 4% | 11% |
| contending readings that succeed | 10% | 15% | 8% |
| messages that arrive, of about 75 | 66 | 51 | 22 |

A message on the last hop takes 70 bits on A and 79 on C, of which 40 or more are payload, so a frame holds 11 or 10. **The roofline of this layout** is 110 messages a cycle with two radios, and 45 to 55 with one.
Two radios on A are thus 70% used before failures, and 80% in its fuller cell. One radio can't pass about 0.55.

Only 1.8% of A's messages were promised and lost. They caused marks that cost 13%, and shedding that cost 6%. With admission off, of the drops at the first ring of A and B, 12% followed only full frames that had all arrived. About 40% followed
a frame that the gateway had not listened to, mostly for its own command, and 22% bit errors.

## The rival: turns by backlog

"Record a gateway that shares turns among its relays by backlog" has it as a patch. Each relay owns one appointment and shares a second. Full frames tell their backlog, and the gateway opens the shared window on the channel of the relay that would leave
most behind at its own next turn. So a lost frame is retried within the cycle, and time follows load. It does what a poll does, without a poll's 1.3 ticks and its wait for a host.

| admission off; A, B and C with 2 radios, two seeds | share | drops a second at ring 1 | at ring 2 | further out |
|---|---|---|---|---|
| fixed appointments, and commands take any | 0.709/0.91 | 76 | 63 | 27 |
| the same, and commands take none | 0.763/0.76 | 50 | 29 | 27 |
| the same, and commands take dispensable ones | 0.770/0.95 | 56 | 44 | 21 |
| shared turns, and commands take those or dispensable ones | 0.657/0.88 | 57 | 96 | 42 |

**A relay's time is as scarce as the gateway's.** A second turn takes 10 of its ticks whether it is heard or not, and its children's links fill instead. A poll needs the relay to be listening too. I did not build polls.

## What was kept, each by itself

| change | sites and seeds | without | with |
|---|---|---|---|
| commands take dispensable appointments | A, C and D with 2 radios and A with 1; three | 0.485/0.88 | 0.547/0.88 |
| no contending at a full gateway | A, B and C with 2 radios and B with 1; two | 0.602/0.95 | 0.636/0.97 |
| one failure does not send a full gateway's relay to a spare channel | A with 2; three | 36% of frames on a spare, which holds 8.3 messages for 10.7; 0.676 | 4%; 0.679 |
| a toll on a full cell | A and B with 2; three | 0.775/0.98 | 0.806/1.00 |
| the gateway shares its appointments by load | the same | 0.806 | 0.817 |
| a long reading books a whole appointment | `priority0-overload`; six | 0.28 | 0.32 |
| the toll falls over a minute, not 4 s, and is on | A and B with 1, and A with 2; two | 0.365 with no toll | 0.410 |
| a gateway's failed commands shed no readings | A and B with 1, and C with 2; two | 0.252/0.65 | 0.349/0.62 |

A gateway also leaves each relay its last appointment, since a recall cut the whole subtree off. That was not measured by itself.

## What lost

| change, with 2 radios | result |
|---|---|
| a toll on a relay whose appointments are too few for its plan | it evened the plans, and the moves cost as much: 0.795 to 0.795, and 0.732 if steeper |
| a price for each radio that follows its planned load | 0.775 to 0.707 |
| one appointment for each relay, so that the first ring is wider | 0.817 to 0.770 |
| planning for 62% of the radios, not 85% | 0.817 to 0.822 |
| the gateway on the six slots, which leaves commands 11 ticks for 14 | 0.761 to 0.742. Kept from three radios on: 0.980 to 0.988 with four |
| commands join a frame whose way is up to 16 ms dearer | hardly fewer frames, since their ways differ from the first hop |

## Admission

The loop on lateness (admission.md) acts a second or two late, since word rides down on every tenth acknowledgement. Meanwhile it winds up: with one radio, the mean level went to 131, and a fifth of the load was left where half fitted.
It was also blind at a gateway's relays, whose failed tries by contention made them seem cut off.

| option | result | kept |
|---|---|---|
| a virtual queue against the capacity, which cuts the level by the excess | the burst of proofs that shedding sets off counted as load, and levels reached 160 | no |
| readings under the level go last at once, with the loop as it was | 0.560 to 0.536 | only with a known capacity |
| a list of flows and paces, filled to a fixed share of the capacity | six sites: 0.568 for the loop, 0.580 at 97%, 0.558 at 105% and 0.550 at 88%. The lax one won on slight overloads and the strict one on gross ones | no |
| the same, filled less the greater the overload | 0.456 to 0.494 on those six | yes |
| the list, told only after it has stood for 1 to 2 s, against the loop; 45 s alarms | 0.519 to 0.458 | no |
| a shed flow keeps its place in the plan | 0.466 to 0.459, and 0.393 with larger bookings | no |

`test_known_issue_an_overload_of_priority_0*` plays that case, which now gets about 0.25.

**The list costs `priority0-overload` 0.07** (0.40 to 0.32, six seeds). Its nodes have one to three flows, and give one up on an estimate where the rest could have contended. Leaving nodes with under five
flows to the loop gave 0.385. That is not in, since it was tried on no large site.

## Wrong guesses

- **That imbalance was the bottleneck.** It was second to the gateway's own commands. At 80% a relay needs five cycles to clear one lost frame, and its far flows have slack for one.
- **That a known capacity would gain much.** In a gross overload, a quarter to a half of what arrives is from flows that are marked and on trial, whichever rule sheds the rest. Flows of six hops or more miss at any load near the capacity.
- **That frames had bits to spare.** A brief reading is 62 bits with 40 of payload. A coarser time left would gain 3%.

## Where it stands, and what binds

Whole scenarios, cold, one seed. The second column is after the changes to channels, slots and ways out (backbone.md, ways-out.md), and before those above.

| scenario | at 5eb5cad | at 5a9b094 | at 855627a | target |
|---|---|---|---|---|
| Marrowind `alarm`, 2 radios | 0.82/0.99 | 0.70/0.93 | 0.78/1.00, and 0.84 settled | 0.90, and 0.95 |
| the same, 1 radio | | 0.17/0.70 | 0.20/0.60 | 0.60 |
| the same, 4 radios | | | 0.987/1.00 | 0.97 |
| `works` 2 `alarm`, 2 radios | | 0.55/0.67 | 0.57/0.69 | 0.85 |
| Marrowind with every sensor in alarm, 8 radios | | | 18,600 a second | 41,000 at the peak |
| `overload` over `alarm`, in promised messages: `rack`, `yard`, `hall`, `skid` 2 | | | 1.21, 2.00, 0.98, 0.53 | 0.9 |

So with two radios **the first column is still the best.** On A, 0b06ea0 cost about 0.12. It left five or six relays in a first ring where there had been seven or eight, each near its own limit. Control air also rose, from 8% to 13%.

| workload | what binds |
|---|---|
| 2 radios | several stages in a row that are each 80 to 90% full: the gateway's radio, its relay, and that relay's children. Loads differ by 20% from the plan, a lost frame takes five cycles to clear, and paths of six to nine hops have slack for one |
| 1 radio | the tree does not settle: about 50 moves a second on A, even before the alarm. A relay that loses its appointment can't get back in, since nine in ten tries by contention fail |
| 8 radios | channels. The gateway's own homes bar seven of sixteen, its weak links lose 15 to 35% of their frames, and it takes 120 messages a cycle where its time allows 385 |

What I would try next is to send a gateway's commands in one frame a cycle to a few relays that do nothing else. That would free about 10 ticks, for an eleventh appointment or for newcomers.
