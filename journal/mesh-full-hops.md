# Why full hops carry so little

**The problem.** With one radio a gateway, Marrowind promises a quarter of its messages and holds no loop. This records the causes, and a set of
changes that **is not in the product**, because five seeded tests fail with it. Figures are single audited runs with alarms of 12 to 30 s.
Most trials used two of Marrowind's six cells. A small change moves a share by up to 0.1.

## A lone radio's air

Of the 6.5 full slots in a cycle, most gateways give 3 to readings. The rest is kept for valves at their fastest, and sends 1.16 commands a frame,
to three or four relays. Worked out from the bits, three slots allow a share of about 0.5, four 0.6 to 0.7, and five 0.8.
Five slots left priority 0 at 0.76 to 0.85. So a share of 0.70 probably needs polls.

## Causes, from a trace of each frame, loss and review

| cause | change | effect |
|---|---|---|
| A relay learns how much a frame holds only from full frames. It learns that during the first reports, sheds, and then has no full frames | Count each message at the bits that it adds to a frame, with its tag merged on the last hop | With a limit on the rule for lateness, and a lower rank for lesser proofs: 0.19 to 0.21 |
| Proofs and late readings of lesser flows have the first rank. They fill the queue and push loops' readings out | They rank as their flows | 0.21 to 0.31, and 3 loops of 14 to 8. More flows of priority 3 are first marked as unheard, not as shed |
| In `Downward::choose`, a second link's frame goes first if it is over in time, even when it pre-empts with 40 ms of slack | A link that prefers a clear window waits for it | With four slots, 45 pre-emptions a second fell to 7, and frames to gateways succeeded 0.93 for 0.77. The share went from 0.20 to 0.34, and 3 loops to 12 |
| Two long gaps make commands wait | Four slots, each with a short gap after it | Priority 0: 0.92 to 0.98 |
| At an overload's onset, all flows of a class lose alike, and are all marked | Serve by rank once more is pressed than a cycle carries | With eight radios at twice the peak load: 0.26 to 0.32, but 8 loops to 4. No effect was seen elsewhere |
| The rule for lateness takes up to 40% of a hop's capacity for 25 s | Leave it out | Within the noise |

All together, as share / priority 0 / loops, for 12 s:

| | before | after |
|---|---|---|
| Marrowind, one radio | 0.16 / 0.95 / 0 | 0.34 / 1.00 / 0.63 |
| `hall`, `overload` | 0.37 / 0.97 / 0.25 | 0.39 / 0.99 / 0.50 |
| `any` 4 | 0.85 / 1.00 / 1 | 0.83 / 1.00 / 1 |
| `any` 5 | 0.77 / 1.00 / 0.70 | 0.74 / 0.99 / 0.70 |
| `any` 6 | 0.75 / 1.00 / 0.78 | 0.86 / 0.99 / 0.67 |
| `any` 7 | 0.57 / 0.91 / 0.13 | 0.67 / 0.93 / 0.13 |
| `any` 9 | 0.85 / 0.98 / 0.90 | 0.86 / 0.97 / 0.90 |

The tests that fail were not traced: a refused flow beside a valve (0.9896 for 0.99), recovery from changed links (0.981 for 0.99), slow flows over
ten hops (0.952 for 0.97), the crowd (0.943 for 0.95), and the pilot's herd.

## Tried in vain

- Windows for readings in a full gateway's gaps. Only 16 to 43% of the tries there succeeded.
- Commands that wait longer before they pre-empt. Priority 0 fell to between 0.87 and 0.96 on `any` 5 and 9.
- Letting every gateway pre-empt, beside those windows. `any` 7 fell from 0.68 to 0.44.
- The wrong guess was that lesser flows' waits raise the loops' bounds. The hop's meter holds hardly any such waits.

**One channel** does not look like an overload. On the pilot, a few links succeed on 15 to 40% of their probes and have no other channel, and
leaves' windows succeed about 0.85 of the time.
