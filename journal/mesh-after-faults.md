# A plan after faults should be as good as the first

**The problem.** The swarm asks that a flow which three calm runs hold is back 60 s after the last fault. On the planned mesh 15 of 120 seeds failed that, against 1 in 100 on the old one.
Over half read `path_too_slow`. The first guess was that the planner ignores deadlines. Printing each plan's path for the failed flow, beside a calm run's, showed that it mostly planned well from a wrong survey.

## What was wrong

| cause | change | evidence |
|---|---|---|
| Network time starts again at 0 in a new epoch, so beacons went on repeating the last epoch's notice. At 35 bytes they overran slots made for 19, and every link seemed to lose a third of its frames | a notice belongs to its epoch | mean delivery in a second survey rose from 0.60 to over 0.98. With the next row, failures fell to 11 of 262 seeds |
| Misses of a survey that was cut short counted against the next, as did neighbours still in the old epoch | both are left out | found first, and wrongly taken for the cause: alone, it mended 1 of 9 failing seeds |
| A plan rested on an old epoch's link, which the survey then dropped. The checker rejected every patch | such links go back in, with no delivery | 3 of 219 seeds had rejected patches, one of them 23 times |
| Interference that had ended was looked for after 68 s, and the mesh's own frames kept its channels marked | first look after 17 s; if half of the noisy channels are clear, the rest may be a quarter busy | mended the seed that showed it. With the row above: 13 of 307, so no visible gain in the rate |
| An obstacle, a late gateway or a paused device left links out of the survey for good | gateways listen to all beacons in their free time, and correct their links | not separated from other changes of the same hour |

After these, 12 of 336 new seeds fail on the planned mesh (those of 1,000,000 to 1,000,429 that draw it): 10 as `not_readmitted` and 2 as `stuck`. The goal was none of 4,000.

## What failed

- **Lucky beacons.** The first survey check took a link for improved once its beacons averaged 6 dB over the sensitivity. But those that are heard of a link at -99 dBm average -91 dBm, however weak it is.
  It made false corrections in about 70 of 150 runs of a small plant, and one put a valve on a dead link. With a threshold that starts from that level, 1 run of 150 has any. The price is that links under about -87 dBm are never found.
- **Planning by each flow's bound.** The table counts sensors' flows with D up to 120 ms, on about 65 small plants, by how many of three calm runs held them. Flows that only some runs hold are what the swarm trips over, and no option made them fewer by more than chance.

  | option | none | some | all |
  |---|---|---|---|
  | as it is | 106 | 55 | 426 |
  | best of 5 plans by idle bound, with tighter deadlines for flows that miss | 106 | 50 | 431 |
  | the same, with turns spread evenly and granted to slow flows too | 104 | 55 | 428 |
  | those turns, and four times the cost of a hurried flow's hop | 98 | 68 | 421 |

  The count also includes flows that are admitted and miss too often, which may hide a gain. Several failing seeds do have a slow flow with D of 60 ms on one appointment a cycle.
- **Refuting the survey's loss by beacons.** A CUSUM over the beacons that a gateway listens for fired in 2 of 87 runs, and in none of the five that had loss during the survey. Only every second beacon is sure to be sent, and few fall in free time.
  A device's own tries on its parent's link tell far sooner. That version mended 3 of the 5 failing seeds of this kind. Four small rows of the scoreboard, one run each, had a mean share of 0.896 with it and 0.908 without. It is not on main yet.

## Two things that were not the mesh

- One seed gave a `history_gap`. The SQLite store marks a lost entry in a read for one flow, and the simulated disk did not.
- One flow was rightly out for a spent budget, but a bound that did not fit for 4 s replaced that reason for 10 s, just when the checker looked. A path's trouble must now last 10 s to do so.
  That bound was wrong too, and still is: a reading that is held up for four cycles counts as dropped, even against a deadline of 3 s.

## What is left

Half of the failures are one flow with a short deadline, which the first plan fits and a later one does not. A late gateway's second of probing misses links of middling strength.
A device that pauses during the survey looks lossy to its neighbours. A valve whose budget is spent may get no command through, and so never earn it back.
