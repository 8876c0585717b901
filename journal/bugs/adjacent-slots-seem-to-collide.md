# Adjacent slots seemed to collide

**Seen.** Cells with two radios and no valves had 0.93 of their readings on time, and a share of 0.77. Whole branches were refused as
`busy_relay` or `path_too_slow`, behind first-ring relays that were half empty and never failed.

**Wrong guesses,** on eight such runs:

| guess | tried | share |
|---|---|---|
| | nothing | 0.74 |
| Bounds are too loose | Boole's inequality for a node's own hop (kept) | 0.77 |
| The tree takes weak links | failures priced at 8 or 25, for 2.1 | 0.71, 0.66 |
| A quiet hop has too few samples | a prior of 200 samples for 32, at a price of 8 | 0.71 |

**Found** by printing the news in acknowledgements. Those relays told a deviation near 35 ms all the time, and a figure that steady had to be a prior.

**Cause.** A full slot had just become 51 ticks. The model of collisions rounded each of a slot's parts up, and made it 52.
So a full slot "collided" with the one before it, and its planned success was far too low. The hop's meter began from that.
It sampled only messages whose bound had fitted, so few samples came to correct it.

**Fix.** `SlotSizes::frame` is what the other parts leave of the slot. The meter samples every message that was tried.
With those, and a quota for heavy devices that these sites don't have, the eight runs went from 0.77 to 0.96, and eight cells with valves from 0.62 to 0.79.
`FirstRing.FullSlotsThatFollowEachOtherAreNotExpectedToCollide` fails without the first. The second has no test, and was not measured alone.

The runs in this note also had Markov's inequality for exp(u) - 1 - u, taken about the mean. On paper it gains little on Cantelli's at a q of 0.95,
and a quarter on Chernoff's at 0.99. It was left out, since it changes which commands may pre-empt, and that was not measured. Without it, and with a few other changes, the cells with valves had 0.76.
