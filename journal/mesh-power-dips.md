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

## A second look at the pieces

Layout 1, with a dip 10 s into an alarm of 40 s. Variants were forked from one run at the dip, one run each. The figures are the seconds until nine tenths of the restarted devices run their plans, and the share on time.

A trace showed two things. A node serves its oldest parcel first, so one for a relay that has no plan yet held up all others for 2.5 s. And those failures made the gateway back off to 30 tries a second.

| change | `skid` | `yard` |
|---|---|---|
| none | 11.5, 0.923 | 23.0, 0.906 |
| Parcels leave a link after two failures, and contend | 14.1, 0.923 | 19.7, 0.905 |
| And failing links go last, and pieces skip the backoff | 11.2, 0.939 | 17.3, 0.917 |
| And four times the pace, with more pieces in flight | 13.2, 0.918 | 17.4, 0.918 |
| And no device starts before 4 s, so that pieces cross relays that have no plan | 8.2, 0.937 | 12.0, 0.917 |

Relays without a plan pass 55 pieces a second, against about 15 with one. But the flows behind them then wait too, so nothing is gained. With all back after 3 s, about 0.965 would be on time.

**The third row's two rules were landed as 29e9a428, and reverted in 41781ba4.** A second model found that they hurt a plant of 30 devices on four channels with a fifth of all frames lost, where sound links keep breaking for a moment.
The share there, over 16 seeds, was 0.28 with both, 0.33 without skipping the backoff, 0.43 without the cost for failures too, and 0.48 with none of it. A rule must tell a restarted neighbour from a lossy one.

**Kept:** a frame with only parcels gets no clock in answer. Links that carry only parcels have no clock, so each piece drew an answer, which met the next piece a cycle later in the same window.
At the gateways of `any` 7, 34% of such frames followed a success, against 79% on links with a clock. With a late gateway and a whole plan, the share rose by 0.021, 0.011, 0.020 and 0.025 on `any` 4, 5, 7 and 3.
