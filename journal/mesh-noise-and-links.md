# What the survey gets wrong, and what a plan can do about it

**The problem.** A first plan that knew the links' true strengths gained 4 to 6 points of share in halls and yards. A study had found up to a quarter of a hall's first-ring appointments overrated by over 5 dB.

Figures are points of share, in paired means with standard errors. Each layout had one cold run, with an alarm of 20 or 25 s. Halls are those of `any`. **One run moves by about 3 with any change.**

## The links' estimates are near their limit

Every report of 16 halls was set against the simulator's mean gains, in dB.

| | count | overrated by | deviation | over 5 dB |
|---|---|---|---|---|
| first-ring appointments that the gateway's radio had heard | 519 | 0.9 | 2.4 | 6% |
| those known only from the device's report | 32 | 1.6 | 3.6 | 12% |
| inner appointments, reported by both ends | 958 | 0.5 | 2.3 | 2% |
| by one end | 876 | 1.4 | 2.9 | 10% |

A link's mean over the band is right within 1.1 dB on average, at every strength. So missed beacons are already allowed for well. What is left is each channel's error of 2 to 2.3 dB.
A hall's survey has about 20 rounds, so one to three samples of a channel, and each has 3 to 4 dB of fading. With one sample and channels that spread by 3 dB, no estimator gets under 2.1 dB.
Fading lasts for seconds, so probes within those seconds would sample the same fade again. Only a longer survey helps, and one three times as long had gained 1.4 ± 1.0.

**So no estimator or probe was built.** Counted with the standby plans, whose links are longer, single halls reach 18%. That may explain the study's quarter.

## The noise was the wrong figure

A hall has two Wi-Fi sources, each on for 2 ms in 11. That spoils half of all full frames nearby. The survey took the level that four fifths of a channel's samples stay under, so such a source sat at the threshold.
A crowded plant had ten samples of a channel, and every node took them at the same instants. So the whole plant missed a source at once: in the test's crowd, a quarter of the reports had it.

Now each node begins on another channel, long rounds have a silence in which every channel fits, and a channel's level is that of its second loudest sample. What the calmest channel has of such bursts is left out, since no plan avoids it. The same crowd finds 85%.

| halls | share | priority 0 | loops held |
|---|---|---|---|
| 24 that it was tuned on, in a first form | +1.5 ± 0.7 | +0.1 ± 0.1 | +1.0 ± 2.6 |
| 18 unseen, in that form | +2.5 ± 1.6 | +0.1 ± 0.6 | +0.7 ± 1.9 |
| the same 18, as kept | +1.7 ± 1.8 | +0.1 ± 0.4 | -2.8 ± 2.4 |

The last row's runs range from -11 to +27, so it proves little alone. The gain is under the 2 points that better links were to bring. It is kept because the old figure was wrong, and it takes no air.

**What failed.** The first form took the frames of joining nodes for noise. A small plant's first ten rounds pass while nodes still call and announce. A scan then cleared the false noise after 17 s, and that ordered a new plan.
In `OneWayLink`, 60 seeds of 100 then lost their valve for good. Bursts now count only 0.8 s or more after the last call. **Why a second plan loses a valve whose link works one way was not traced.**

**The cost.** A node keeps 1.6 KiB more. A survey of 256 nodes or more has 2% fewer beacons, or lasts 0.1 s longer on a wide band.

## What else binds in halls

With shorter upkeep and before the change above, halls lacked 11.6 points.

| | points |
|---|---|
| steady, fast sensors that are shed, mostly with readings of 40 bytes or more | 4.7 |
| bursting and slow sensors that are shed | 2.9 |
| flows with q = 0.998 that are out | 2.0 |
| all else | 2.0 |

Gateways' slots are about a third full, but each relay has its own, which holds two long readings. A sensor that sends every 15 ms needs 2.2.
About 6% of appointments' tries fail, and most of those collide with another frame or its acknowledgement. The worst links arrive at about -88 dBm, where almost any rival drowns them.

Eight rules were screened together on 24 halls, in 48 pairs of opposite halves. The standard error is 0.6.

| rule | share |
|---|---|
| Steady flows get room for whole readings at each hop, before bursts get any | +0.9 |
| Fewer bursts are planned where few fit, and priority 1 has no reserve if it can't fit | +0.7 |
| A full gateway's children get four windows in its gaps | +1.0 |
| Appointments want 1.6 times their load, not 1.23 | +1.1 |
| Air costs half as much again, and is not free on 16 channels | +1.1 |
| The choice of links assumes 3 dB less | +1.0 |
| Windows avoid appointments at a weight of 4, not 1.7 | -0.2 |
| Every full gateway with one radio polls (four of the halls) | +0.3 |

**Assuming 3 dB less cost lossy sites 8 ± 2,** and their yards up to 20. More links then count as poor, which probably makes ways longer and leaves load nowhere to go. A step the other way was not tried.

The first five were written properly, and run on 45 unseen layouts against the first form of the change above.

| | 18 halls | 12 lossy | 6 others of `any` | 6 thirds of Marrowind | 3 overloads | all | priority 0 under loss | loops |
|---|---|---|---|---|---|---|---|---|
| all five | +1.7 ± 1.0 | +1.1 ± 1.5 | +1.5 ± 0.8 | +0.5 ± 0.3 | +0.3 ± 3.0 | +1.2 ± 0.6 | -2.0 ± 1.9 | -3.2 ± 1.9 |
| without the windows in gaps | +1.0 ± 1.0 | +0.8 ± 1.5 | +2.1 ± 1.4 | +0.5 ± 0.3 | +1.6 ± 2.1 | +1.1 ± 0.6 | -2.8 ± 1.7 | -2.2 ± 1.8 |
| and without the price of air | -0.3 ± 1.6 | +1.4 ± 1.2 | +2.2 ± 1.0 | +0.9 ± 0.5 | -3.7 ± 2.5 | +0.4 ± 0.8 | -2.2 ± 1.3 | -3.6 ± 2.3 |

The rows share one baseline, so their errors go together. **The screen's sum of 4.8 did not hold,** and valves and loops leaned the wrong way, so none was kept. The worst runs lost 8 to 15.
Two of those had a sensor of 64 bytes every 15 ms, whose three slots at each hop came from everyone else. The committed rule leaves such flows out.

They are the commits "Give steady flows room for whole readings before bursts get any", "Plan for fewer bursts where only a few of them could fit", "Let a full gateway's children overflow into its gaps" and "Give appointments more room, and put a higher price on air", each since reverted.

**A wrong guess.** A count of each plan's room against the alarm's true rates said that the first two rules would shed 3.5 points less. The simulator gave 0.6 ± 0.9. The count trusts the planned success of a link, but many hops that shed fail 15 to 50% of their tries.

**What stands in the way.** A relay's room is fixed while its load comes in lumps, and a crowd's weak links collide more than the plan expects. Lending a gateway's empty slots from cycle to cycle would meet the first, and a steady quota at each full hop the overloads. Neither was built.
