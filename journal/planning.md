# How `plan` finds what a flow could have

## Problem

For each flow that is not admitted, `plan` must name a <D, q> that it could have, in under a minute for Marrowind. A
whole `alarm` scenario took 263 s to simulate with `mta`.

## Options for the offer

| option | outcome |
|---|---|
| Read it off the measured delays | Rejected. Messages are dropped at D, so the delays that matter are never seen. |
| Quote the stated bound | Rejected. It need not exist, and admission also rests on losses and on the miss budget. |
| Search for each flow's best terms | Not built: each step is a simulation. |
| Let all such flows ask for less together, at two steps, and offer only what is admitted | Chosen. It is coarse, and never offers what the protocol did not grant. |

## Time

Wall time for Marrowind on a busy machine, two runs at once:

| version | router | quiet | with `alarm` |
|---|---|---|---|
| 60 s to settle in every run, 20 s watched | `mta` | 46 s | not run |
| 25 s to settle in the runs for offers | `mta` | 34 s | 79 s, and 65 s on a later build |
| 15 s watched | `punctual` | 30 s | 43 s |

The rows are not like for like: the simulator and the router changed between them. The first runs keep their 60 s. In
Marrowind's `quiet`, 92% of flows were admitted by 15 s, but most others stayed pending, without a reason, until 45 s.
The runs for offers need no reasons. The 25 s later proved too short for a large plant: see [the wait for `plan`](simulator-speed.md).

With `punctual`, 2,541 flows were admitted when quiet and 2,534 in the alarm. Which flows near their limit fall out
differs between the two runs, so the docs advise several seeds.

## Headroom, losses and fixes

An engineer with 216 instruments placed repeaters by reading 181,000 rows of `links`, and wrote a sweep of failures by hand.

| option for the headroom | outcome |
|---|---|
| Ask the router for its own estimate | Not built. It would be each router's guess, and the baselines have none. |
| Bisect the alarm's size | Not built. Each run waits for the last, and one cell's limit says nothing of the others'. |
| Four sizes at once, then three around the limit | Chosen. Two rounds, and every cell is seen at each size. The limit of any but the weakest cell is coarse. |

Repeaters are placed by distance, not by the simulated links, which would fit them to one site seed. On the pilot with
eight sensors 130 m beyond its edge, the alarm had a share of 0.914. Under 30 site seeds that the search never saw:

| margin, in deviations | repeaters | runs with 0.97 | the two worst |
|---|---|---|---|
| 2.5 | 11 | 29 | 0.957, 0.997 |
| 3, chosen | 14 | 29 | 0.947, 0.973 |

Thirty seeds could not tell them apart, and 2.5 was chosen at first. Then a test lost a loop under one of its site seeds. Over 200 others, that test's chain of 122 m lost a loop
6 times with 8 hops (2.5 deviations), once with 10 (3) and twice with 12. So the closer chain is probably safer, for a quarter more repeaters.

Two cells of a `works` site (860 devices) with 2 radios went from 0.057 and no loop to 0.987 and all 14, with 8 radios and two more gateways.

The first headroom for a plant with too few radios read "1 of the 2 sensors that can burst", as 504 of its 600 flows were
not admitted even when quiet. It now says how many flows it leaves out.

## Headroom while the plant runs

The page could rank by load, but the engineer had to hold that against `plan`'s table by eye.

| where the limit comes from | outcome |
|---|---|
| The gateway's own estimate, by which it sizes its reserve | Not built. It counts the radios' time alone, but with 4 radios or more the relays fail first. It would disagree with `plan`, and `contention` has none |
| `view` simulates in the background | Not built. It takes minutes of every core beside a live plant, and the metrics would not have it |
| `plan --save` writes the limits, and each gateway states its load | Chosen. One figure serves the plan, the page and the metrics. It costs the user a step, and goes stale |

The page's old load was summed along stated first hops, which end at a repeater, so it would have overstated a gateway's room. A relay's limit is
one figure for the plant, since the live tree differs from the simulated one. On the pilot no relay is ever pushed, and the first version gave the
busiest "16" of headroom. It now says "or more".

## Any one loss

Marrowind's alarm has about 250 gateways and relays of loops. A whole run for each was stopped unfinished after 100 minutes of processor time.

| step | simulated seconds for each device |
|---|---|
| a whole run | 60 quiet, and 38 of alarm |
| a fork at the loss | 33 of alarm |
| and an end once no loop is lost | 10 of alarm, or 30 for a gateway |

With both, and the second runs below, it took 69 minutes. The steps were not timed apart. Of that, 131 s were serial, so the warm-up now runs
beside the intact run. A process is forked because the simulation is a web of pointers and closures that can't be copied. Only the scratch files needed care.

A loop that does not lead through the lost device must fall in a second run too. Eight relays are left with a loop that is interrupted, and none costs one for good.

## Fixing for any one loss

Each device whose loss costs a loop for good gets a twin up to 3 m away, which has the same neighbours and its own shadowing. Relays get theirs all at once, and gateways one a round, since a third gateway may stand in for two.
Siting by the survivors' reach was not built: a twin needs no model of what the mesh will do. The pilot's alarm gets three gateways, in 90 s of processor time.

A tester, a model, killed every gateway and repeater of its fixed plants in `sim`, on two other seeds. In 45 of 46 runs every loop was whole again. The other was a chain, where a gateway's loss left a weak link on 2 of 9 seeds.
So the verdict names its one seed. That chain also got five repeaters where one more gateway would have done. Measured links and a complex were not tried.

## Fixes under other site seeds

The share of the fixed plant's alarm, under site seeds that the search never saw:

| site | before | added | other seeds |
|---|---|---|---|
| two cells of `works`, 2 radios | 0.487 | 6 radios, 3 repeaters, 1 gateway | 0.999, 0.995 |
| `works` layout 2, 2 radios | 0.397 | 12 radios, 9 gateways | 0.999, 0.999 |
| the pilot, and 16 devices 130 m out | 0.643 | 8 repeaters, 12 radios | 0.997 to 1.000, of six |
| `hall` layout 2, and 16 devices 90 m out | 0.841 | 4 radios, 1 gateway | 0.999 to 1.000, of six |
| `rack` layout 3, and 16 devices 200 m out | 0.947 | 1 gateway | 0.990 to 1.000, of six |

So the step that mends a plant for another seed is not known to have been needed by any of them. Loops are less sure than the share: `works` kept 37 and 39 of 40 under the
other seeds. The search also buys too much. It asks for every loop in one run, and a few of 40 fall by chance, which is probably what bought the last gateways of `works`.
Judging a loop by two runs, or taking additions away again, is the next thing to try.

`FixedPlant.test_known_issue*` in `tests/cases/test_known_seeds.py` shows a lost loop, and is expected to fail. Its chain of nine repeaters loses one or two of four under 2 of 299 site seeds.
For a large site, run `punctual plan --fix` on a `works` site with 2 radios, and then `punctual sim FIXED FIXED/scenarios/alarm.toml --set radio.site_seed=N` for a few N.

## What `plan` calls enough, and what it offers

A tester, a model, gave it a unit of 279 flows (`tests/cases/fix-adds-nothing`), of which five were not admitted.

**"The plant needs nothing added."** Enough meant the share, the loops and devices in reach. Two gas detectors that send every 8 s
are in no loop, and with the other three flows cost 0.002 of the share.

| option | outcome |
|---|---|
| Reword the verdict | Not built. The tool would still add nothing |
| Count priority 0 as loops are counted | Not built by itself. The same words would stand beside a refused flow of priority 1 |
| Enough is every flow admitted, under the other site seeds too. A flow weighs its part of all flows, and priority 0 as a loop | Chosen. The unit gets 7 repeaters, and has 279 of 279 under three site seeds, in 37 s of CPU |

The survey for repeaters had gone by a list of causes, which lacked the detectors' `budget_spent`. It now takes any flow that
the calm plant does not admit. Two repeaters can do, so the search still buys too much. A large plant will more often be called not enough.

**An offer that took 274 admitted flows to 237.** Terms were tried in a short run, all at once, and only the asking flow was looked at.
All five offers were luck: a longer deadline for a budget that was too small, and a lower q for devices that were silent.

| option | outcome |
|---|---|
| Try each offer by itself | Not built. A run for each flow, and taking two would still be untried |
| Offer nothing that costs any flow its place | Not built. On a large plant some flow falls by chance in every run |
| Make the plan's own runs again with all offers, compare by priority, and name what fell | Chosen. The unit gets one offer, with 276 admitted. It costs up to three more pairs of runs |

Offers are still judged on one seed, and taking only some of them is untried. That is what the tester did: all five together were no worse.

**Luck.** On seeds 1 to 8 the unit admits 274, 279, 275, 279, 279, 275, 279 and 279 flows, and with those two offers 237, 279, 275, 263, 279, 275, 279
and 279. So one run can still say that nothing is needed. `--fix` now runs two more seeds before it says so, and adds what the worse one needs.
The price is hardware: the 60 crowded sensors of `test_sizing.py` get 12 radios and a third gateway, where 8 radios hold the share but lose up to three flows.

## Large plants' answers, replayed in `sim`

No offer on a large plant had been played again. Each row takes all offers of one kind into `flows.csv`, as a user would, and is one run of `sim`. `plan` used seed 1. No run broke a promise.
The two versions of `marrowind-1000` are at 6b432fc2, in its `alarm`. The tight one has one radio a gateway, half of its valves at 25 ms, and a fifth of its fast sensors at 50 ms. `works` 7 is at b77f09b6, quiet, and watched for 30 s where `plan` watches for 15.

| plant | `plan` said | seed 1 | seed 2 |
|---|---|---|---|
| `marrowind-1000`, 2 radios | 992 flows, and no offer | the same 992 | 991 of them, and the other two |
| its largest alarm | carried, with every loop | | 0.997, with every loop |
| tight, 208 weaker terms | 936 flows and 11 loops of 16 | all 208 hold; 948 flows, 13 loops | 194 hold; 882 flows, 9 loops |
| tight, with no offer taken | 776 flows and 4 loops | | 121 of the 208 hold; 820 flows, 6 loops |
| `works`, 47 weaker terms | 2,745 flows and 40 loops of 40 | all 47 hold; 2,745 flows, 40 loops | all 47 hold; 2,737 flows, 33 loops |
| `works`, 14 slower rates | 2,723 flows and 35 loops | 13 hold; 2,731 flows, 35 loops | 11 hold; 2,723 flows, 35 loops |
| `works`, with no offer taken | 2,713 flows and 34 loops | | 43 of the 47 hold, and all 14; 2,740 flows, 38 loops |

- **Weaker terms are borne out:** all on their own seed, and 93 to 100% on another. A third seed of `works` also holds all 47, with 34 loops. On the tight plant they take those flows' share from 0.49 to 0.99.
- **Slower rates on `works` are not.** One of 14 fails on its own seed and three on another, where all 14 hold without the offer. The confirming run also had four offers that were then dropped, so it is not the run that the user gets.
- **On `works`, which flows fall is mostly the seed's luck,** so an offer there may not be needed, and the count of loops does not carry over. The manual now says so. Offering only what two seeds both need would double `plan`'s time, and was not built.

The tight plant's rates were withdrawn by `plan` itself. `plan` of `works` in its alarm was stopped unfinished on a busy machine, so offers in an alarm are replayed only on the smaller plant.

## Details that the manual leaves out

`--jobs` does not change the answer. For the headroom, each size of alarm is played for 15 s, and the largest that is carried then for 2 minutes or 300,000 messages, whichever comes first.
In `--any-one-loss`, flows that the scenario has closed at the time of the loss run throughout. In `--fix`, so do flows that the scenario never opens while it is watched.

### JSON

```json
{"version": 1, "plant": "pilot", "router": "punctual", "seed": 1, "watched_s": 15,
 "quiet": {"admitted": 68, "not_admitted": 1, "loops": 3, "loops_held": 2, "promises_kept": true},
 "flows": [{"flow": "PV-1008.OUT", "deadline_ms": 60, "q": 0.99,
            "quiet": {"admitted": false, "hops": 1, "bound_ms": 60, "cause": "path_too_slow", "blame": "PV-1008", "reason": "..."},
            "offer": {"deadline_ms": 90, "q": 0.99}, "rate": null}]}
```

With a scenario there is a `scenario` beside each `quiet`. The one at the top also has `watched_from_s`, `watched_s` and
`later_events`, which counts the events that begin after the watch.

| with | keys |
|---|---|
| weaker terms | `with_offers` has `quiet` and `scenario` as above, each with its `displaced` flows; `withdrawn`, if that was worse; and `in_vain`, the flows that asked for less there and were not admitted |
| slower rates | a flow's `rate` has `period_ms` and `min_period_ms`, and `with_rates` is like `with_offers`. `offer` and `rate` have `watchdog_ms` if that must rise |
| the headroom | `headroom` has `gateways` (`gateway`, `load`, `promised_share`, `carried`, `failed`, `headroom`), `relays` (`device`, `load`, `promised_share`, `on_air`, `headroom`), `relay_carried`, `can_burst`, `left_out`, and `largest_alarm` and `too_large` (`sensors`, `messages_per_s`, `promised_share`, `loops_lost`) |
| `--any-one-loss` | after `seed`, only the run `intact`, and `losses` (`device`, `role`, `promised_share`, `loops_lost`, `loops_interrupted`) |
| `--fix` | after `seed`, only `enough`, `enough_under_other_site_seeds`, `gateway_radios`, `added` (`device`, `role`, `x_m`, `y_m`), the run `before`, and the runs `after`, each with its `site_seed` and `seed`. With `--any-one-loss`, also `outlasts_any_one_loss` and the new plant's `losses` |

Each of those runs has `promised_share`, `not_admitted`, `loops`, `loops_lost` and `promises_kept`.
