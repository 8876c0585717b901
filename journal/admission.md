# Admission by capacity

This replaces the design in shedding.md, which priced the time wasted on failed tries. Nodes with appointments now admit by their known capacity, and use this loop only for a tenth: see gateway-time.md.

## Problem

An appointment that is full wastes nothing, so on the backbone the price saw no overload. Too much was let in, many flows each
missed a little, and all were marked. Two cells of `works` had 0.87 on time and a promised share of 0.69. Nothing held commands back.

## Design

Each node runs a PI controller on its own share of late promised messages, and tells a level. docs/routing.md has the rules.
Figures are promised shares in alarms of 25 to 45 s. The transport changed between rows, so compare only within one. Single runs
differ by up to 0.07, and now and then by 0.2. Rows marked * come from a regression over 70 or 101 runs with random settings on six or eight
sites, and have a standard error of about 0.012.

| option | result | kept |
|---|---|---|
| the level in place of the price, two cells of `works` | 0.69 to 0.76 | yes |
| a proportional part* | +0.026 | yes |
| frequent readings outweigh the forecast* | +0.061 | yes |
| a forecast may be 1.5 D, not D* | +0.037 | yes |
| bear 3% late, not 7%* | +0.017 | 2% |
| queue by priority* | +0.012, and +0.10 for priority 1 | yes |
| queue by lot too, more so under strain* ("Queue readings by standing, so that a backlog costs few flows") | -0.032 | no |
| near flows stand higher* ("Let flows with time to spare stand higher") | -0.006 | no |
| a rise is told on every acknowledgement* | +0.004 | no |
| commands that die at a relay raise its level* | -0.029 | no |
| a lower threshold for spare flows* ("Shed spare flows at the first sign of lateness") | -0.011 | no |
| a gateway sheds once failed tries take 12% of its time | `skid`'s alarm 0.09 to 0.23, but its `quiet` 0.54 to 0.47 | at 33% |
| a limit on a valve's relays that is learnt ("Learn from close calls how busy a node on a valve's path may be") | valves 0.72 to 0.96, but the share 0.81 to 0.44 | no |
| gains in shares of the load, not in steps | 0.518 to 0.541 on eight sites | yes |

## Wrong guesses

- **That lateness means overload.** A lone flow was shed for 20 s after an outage. Lateness now counts only where flows compete and the parent answers.
- **That the forecast was a harmless filter.** It made a flow's messages spare, spare messages missed, and so it came true.
- **That fixed gains would do.** They suited an alarm of priority 2. In a model of one neck with all flows at priority 3, the loop rang and carried
  a tenth or less of what it could at two capacities of three. The plants' noise had hidden that.
- **That only promised messages matter.** In `priority0-overload` four flows in five became spare, crowded one another out, and shed nothing.
  Late spare readings now raise a level of their own.

## What is left

A level fixed beforehand beat the controller by about 0.06 with two radios, since an alarm's first second marks flows before any word can act. In `hall`
everyone hears everyone, and flows behind a sound relay disturb the rest without being shed. `priority0-overload` is bound by booking: appointments count
bits, but each of its readings fills a frame. The fixed limit for commands leaves the sensors of `priority-inversion` 0.03, where the price left 0.45.

A gateway's limit on failed tries was first a share of one radio's time, however many it had. With 8 radios `skid` 2 then shed 18% of a load that the baselines carried whole.
As a share of each radio's time, it went from 0.80 to 0.997. Gateways with two radios are as they were.
