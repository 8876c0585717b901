# A fifth of a site restarts in an alarm

A device has 16 bytes of flash, so it loses its part of the plan. It must find the time, ask, and be sent its part.

## The timeline

Simulated, layout 1 of each site, at 78d714be. Seconds from the power's return, for half of the restarted devices, nine tenths, and the last.

| | `hall`, 89 devices | `skid`, 78 | `yard`, 152 |
|---|---|---|---|
| It has the time | 0, 0, 0.1 | 0, 0, 0.1 | 0.1, 0.1, 0.3 |
| Its ask is at a gateway | 0.5, 1.1, 2.6 | 0.6, 1.4, 2.8 | 0.9, 13.7, 27.7 |
| Its part is first sent | 3.5, 10.9, 12.2 | 9.1, 15.2, 16.4 | 3.0, 18.4, 32.4 |
| It runs the plan | 5.3, 11.7, 15.0 | 10.3, 15.6, 18.0 | 5.8, 21.1, 35.4 |

The longest stretch was the wait for the courier. Pieces overflowed the link to a relay that had just restarted, and contended: one gateway had 44 of 398 such tries acknowledged.
Its backlog then stopped every branch for 3 s, three times running. Limiting the pieces in flight on each branch ended that. On `yard` the asks were late too.

## Asks that went in circles

A far cluster of `yard` hangs on a chain of repeaters, which restarted. The cluster's other nodes kept their plans, and went on stating the ranks that they had learnt in the survey.
Those were lower than the chain's new ranks, which rest on one beacon a hop. So the chain's far end sent its asks away from the gateway, and so did the whole cluster.

| change, on layout 1 | when nine tenths of the asks had arrived, by seed |
|---|---|
| none | 13.7, 18.9, 12.7 s. In a shorter run, a fifth were missing after 16 s on both seeds |
| A bit in beacons for a plan that leads nowhere, and a penalty on neighbours that hand parcels back | 22 s, and 23 asks never came. Most cut-off nodes trust rescue links that they have not tried. Dropped |
| A planned neighbour's rank counts a hop more for each 2 s of its stamp's age, and a device whose rank falls by three hops announces that and asks again | 4.8 and 12.2 s in the shorter run |
| And a relay announces that it has its plan | 3.5, 2.5, 2.0 s, and 7.4 and 4.9 s in the shorter run. These runs also had the bit |

On layout 2, on `hall` and on `skid`, the asks were never late, and the changes gain nothing. One seed of `hall` lost 0.03 with the last row, so a relay in a crowd does not announce.
