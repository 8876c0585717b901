# A crowd far from its gateways

**The problem.** `figures.test_regression` has 300 sensors that all hear each other, behind five repeaters at the edge of their range. They send 150 readings a second in all, with D = 120 ms.
The unplanned mesh promises 0.99 of them from 40 s on. The planned one promised **none**, and upkeep took 98.5% of the air. No scoreboard site has this shape: `hall`'s crowd stands around its gateways.

Frames were counted by kind for each 2 s, and then each try by its fate. Shares are from 40 to 60 s, on seeds 1 to 3. Each row includes those above it.

| cause | change | share |
|---|---|---|
| Devices that held the first plan asked for it all the same, 8,600 frames a second, while it waited for standby plans. Once links broke, each cut-off device swept the band, and 18 neighbours answered each call | A holder waits until it hears a plan run. A node sweeps only if it hears under two sweeps a second | 0.33 on seed 1, to 47 s |
| Reports went round in circles, so the plan used links that were heard once | [a lucky beacon sets no rank](mesh-survey-and-parcels.md) | 0.21 to 0.26 |
| Three standby plans went to every device, and their last parts trickled beside the plan until 45 s | none, where gateways stand together ([standby plans](mesh-standby-plans.md)) | 0.64 to 0.75 |
| The scheduler took a pair that is in no report for silent. Tables hold 32, so most loud pairs were | `scheduler::Earshot` bounds their distance through a common neighbour | 0.67 to 0.85 |
| Every leaf asked for its parent's clock in the first cycle: 4,000 tries a second, a third successful, for 5 s | leaves spread their first question by the crowd that they count (`CrowdCount`) | 0.74 to 0.81, but 84 to 90% on time at 24 to 28 s, from 60 to 65% |
| A hop cost a slow flow almost nothing, so half of them had four where three would do | a hop's price grows as the deadline shrinks | 0.83 to 0.90 |
| 99.6% were on time, yet bounds lay at 100 to 145 ms. A leaf's prior charged a cycle for each failure | the prior counts the link's other windows | 0.91 to 0.95, with three more windows a relay |
| A relay with time in hand waited a cycle after a failure, and one such sample rules a Chernoff bound | a quiet relay retries in a window | 0.93 to 0.97 |

On six small scoreboard rows of 20 s, the mean share went from 0.894 to 0.881 with `Earshot`, which is within their noise, to 0.903 with the hop's price, and to 0.912 with the early retry.

## After an outage

With all that, 90% loss for 3 s still ended the crowd for good: probes, retries on broken links, news of lost links and calls kept every link broken. So a node with over four others in earshot for each channel holds back in proportion.

| change | on time 5 to 9 s after the outage | 33 to 37 s after |
|---|---|---|
| none | 2 to 5% | 0 to 7% |
| a token bucket of 3 on failed tries (`AirAllowance`) | 4 to 8%, and 0.1 less share in calm | 4 to 48% |
| and slower contention for parcels | 14 to 18% | 69 to 79% |
| a bucket of 12 that probes and questions always pay, and longer patience before a link is lost or a search begins | 68 to 88% | 100% |

Seeds 1 to 3 then promise 0.974, 0.951 and 0.966. `hall` had 0.959 where it had 0.970, in means of three runs of 20 s. So a delivery now pays for two wasted tries, which was not measured by itself.

## What failed

| tried | result |
|---|---|
| The token bucket, as the first cure for the start | no gain at two rates, and it was taken out. That collapse came from lost reports and standby plans |
| Three more windows for each quiet relay | +0.03 alone, and nothing beside the early retry |
| Theta of 1.3, 1.6 or 3 for each cycle, in place of 2 | 0.08 to 0.2 lower |
| Inferring pairs down to the noise, in place of 6 dB over it | 0.78 to 0.79: steadier, no higher, and more work |

## Later

Announcing a plan's notice on every channel when a link breaks made all 300 do so, and took seeds 1 to 3 down to 0.90, 0.97 and 0.94. A large crowd now leaves that out.

Other changes then drew the runs anew, and the test's seed had 0.948. Over eight nodes a channel, the first questions are now spread twice as far, over 5 s.

| seed | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| before | 0.948 | 0.961 | 0.976 | 0.932 | 0.358 |
| relays exempt from the bucket (not kept) | 0.949 | 0.962 | 0.971 | 0.938 | 0.451 |
| the wider spread | 0.969 | 0.956 | 0.978 | 0.934 | 0.508 |

That gain is within the noise, so the test passes partly by luck.

**Left.** On seed 5 the reports crowd at one repeater, the plan starts at 30 s, and a standby plan follows it. A flow that sends every 2 s and misses once in the start's first seconds waits 20 s or more for its admission.
