# When a flow is shed, and when it returns

**Choice: a relay waits for its bookings to grow before it sheds, a shed flow asks its parent for the level, and its wait doubles.**

## Problem

On a loaded chain of relays in pairs, a quarter of all crashes of the busier relay left under 0.99 on time from 5 s later. The tree was mended within 2 s. Nearly all later misses were readings that were shed.

Traces of levels and bookings showed three causes.

1. A shed flow sends only a report every 5 s, which may go by another neighbour. So it did not hear that its parent's level had fallen, and stayed out for the 12 s that the old word lives.
2. A relay that needed a second appointment was refused twice while its parent's other children made way. It then shed at once, a moment before it would have had room.
3. A third shedding within a minute cost 16 s, and the cold start's counted.

## Designs

Crashes that miss 0.99, on 120 to 160 each, good to about 0.03:

| design | miss |
|---|---|
| as it was | 0.21 to 0.25 |
| a shed flow asks, after 0.3 of its time out | 0.15 |
| and waits double, not fourfold | 0.13 |
| and refusals don't end the 1.5 s of growth | 0.07 |
| and growth lasts 3 s | 0.05 |

Then 19 constants were switched at random over 4,800 crashes, from a mean of 0.095. Each effect is the constant's own, good to 0.009.

| change | crashes repaired | kept |
|---|---|---|
| growth lasts 3 s | +0.029 | under a relay |
| waits double | +0.021 | yes |
| a queue is calm after 0.4 s, not 1 s | +0.017 | yes |
| asking three times as often | +0.016 | no: it takes air in an overload |
| booking 30% more for a backlog | -0.020 | no |
| the other fourteen | within 0.015 | no |

The same on an overloaded plant of 860 devices with two radios a gateway, ten seeds, good to about 0.015:

| rule | share |
|---|---|
| refusals end the growth | 0.706 |
| they don't | 0.733 |
| they don't, and waits double | 0.699 |
| growth lasts 3 s everywhere | 0.665 |
| the same, and waits double | 0.690 |

So next to a gateway growth stays 1.5 s. Asking cost 0.02 there, which is within two errors. The mixture that was kept was not run on this plant by itself.
The losing designs were switches in one working copy, and were not committed.

## Wrong guesses

- **That the 12 s were the whole fault.** Curing them removed a third of the failures.
- **That booking more would drain the backlog.** The extra appointment is taken from a sibling, which then sheds.
