# Small, harsh plants

**The problem.** The mesh had been tuned on sites of 400 devices and more. So 140 small ones were drawn: a line, a grid, a crowd, or a crowd behind a neck of repeaters.
They have 30 to 160 devices, 1 to 16 channels, 1 to 8 radios a gateway, D from 100 to 300 ms, and up to a fifth of all frames lost. From 15% to all of their fast sensors burst. The mean share was 0.71 to 0.73.

A temporary trace gave each try's fate, each loss and each review of a hop's load. Figures are points of share, in paired means of one run on each plant. **One run moves by 4 with any change, and by 20 where plans keep changing.**

## Where the share goes

| plants | what the trace shows |
|---|---|
| a third of them | nothing is lost |
| necks, and crowds on 3 to 8 channels | an inner relay sheds at a short appointment, while its radio and the gateways' are mostly idle. Its sensors had been planned for a quarter of their bursts |
| lossy lines and grids | 75 to 95% are on time, which is under q. Hops shed for lateness with frames half full |
| 80 devices or more on one or two channels | half of all tries collide, even in calm. The share is under 0.2, and valves fail too |
| a fifth of frames lost | links are reported lost again and again, and new plans' parcels run all through the alarm |

## Shedding for what it can mend

A hop took every lost reading for a sign of overload, though it may have had room for each try, or lost only its acknowledgement. Now only one that has missed a turn for lack of room counts, by the chance that it has not arrived.
Capacity is averaged over 2 s, for 0.4 s.

| | share | on time |
|---|---|---|
| the rule for losses, on eight sites of 450 to 860 devices | +1.6 ± 0.8 | +2.8 ± 2.1 |
| of those, a third of Marrowind with two radios and a tenth lost | 56.2 to 60.8 | 62.9 to 80.0 |
| the same on 34 small plants | +0.9 ± 0.9 | +3.9 ± 0.9 |
| the longer average alone, on those | +0.6 ± 0.6 | +0.7 ± 0.4 |
| both, on a neck with a fifth lost, twelve seeds | +6.5 ± 2.4 | +16.1 ± 1.4 |
| both, on 57 plants that had not been run | **-1.0 ± 0.7** | +0.8 ± 0.6 |

Most of the last row's losers have three channels or fewer. There a failed try is mostly a collision, which shedding does mend, so every loss counts there still. That exception was not measured by itself.
So the gain is in what arrives, and the share has little of it: readings that are 90% on time are promised no more than those that are shed.

## Planning for bursts

Bursts were cut from the plan wherever rivals would fill a third of the air. The load comes all the same, and then collides in windows or is shed.

| a limit of 0.7, for 0.33 | share | priority 0 |
|---|---|---|
| 29 small plants, chosen for their poor shares | +6.7 ± 1.8 | -2.7 ± 2.5 |
| ten sites of 400 to 800 devices, on 4 to 8 channels | -2.5 ± 1.0 | -1.1 ± 0.7 |

The size of the region tells the two apart, and the number of rivals in earshot does not. On one or two channels the higher limit lost up to 22.
**Kept:** 0.65 of all channels but one, falling to 0.33 in regions of over 160 radios. A relay also keeps two slots free for each command in a cycle.
On the 57 new plants that changed the results of only seven, and gained **0.4**: up to 13 on necks, and -3.6 at worst. The first figure was flattered by choosing plants that had done badly.

## Tried in vain

On 21 to 34 of the small plants. The standard errors are 0.4 to 1.5.

| | share | on time |
|---|---|---|
| Every appointed link counts on its parent's windows | +1.0; up to +14 on wide bands, and -15 on narrow ones | +5.0 |
| and on its alternates' | -0.1 | +4.9 |
| Relays get appointments for their subtree's whole burst, in time that is left | -0.8 | +0.2 |
| that, with 60% more room | +1.1 | +1.5 |
| Retry windows on every link whose air allows | 0.0 | +0.3 |
| Second appointments for relays of commands too | +0.3 | -0.1 |
| Hops fill 99%, not 92% | +0.3 | +0.9 |
| What the plan would make late is not sent | +0.2 | +0.2 |
| Spare readings get one try on a failing way; or stop there | +0.2; +0.1 | -0.1 |
| Backoff from windows judged against the appointments' success | +0.1 | +0.3 |
| Retries take windows on crowded hops too | -0.5 | +0.1 |
| Fresh readings before retries | +0.1 | +0.1 |
| No probes (a diagnostic) | +0.6 | +0.3 |
| Readings that no bound fits go among those that need the slot (breaks the forwarding rule) | +1.8 | +1.5 |
| With a fifth lost, links break after up to twelve failures, not six (14 runs) | +3.9 ± 2.1, and priority 0 -23 | +3.6 |

On nine sites of `any` and `hall`, with alarms of 20 s. None was kept, since each would draw every gate's runs anew for little:

| | share |
|---|---|
| A reading whose flow has a tiny budget goes first, and retries in a window | +0.4 ± 0.4 |
| A reading gives way until its last turn that fits, with no cycle in hand | +0.1 ± 0.4 |
| Hops fill 98%. That once cost the valve of `priority-inversion` its promise more often | +0.6 ± 0.2 |

**What stands in the way.** Nothing sheds for a lack of air: a hop sheds only for its own room, and on one or two channels every hop has room while half of the tries collide.
A node can't tell those from even loss by its own tries. Measuring the energy on the channel could.
