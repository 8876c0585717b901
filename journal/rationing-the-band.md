# Marked valves on a narrow band

## The problem

24 small plants were drawn: 100 to 180 devices, a quarter to seven tenths of them valves, one to four channels, and up to a tenth of all frames lost. Ten had a share under 0.2, and half of their tries failed.
A count of each frame's contents showed why. In one, 83% of the commands were in doubt and 78% were neither promised nor on trial. Commands and receipts took seven tenths of the air.

A mark lightened nothing. The gateway's [ration](mesh-lesser-commands.md) counted a command as 0.5 ms of its own radio, so it passed all of a valve that asks for under a dozen a second, and 300 a second for trials.
On the air, a command takes about 2 ms for each try of each hop, and its receipt as much again. So the load that had broken the promises stayed, and no trial could pass.

## The rule

A command's **waste** is the air that its failed tries are likely to take: its hops, times the failures for each success on its first link, times a slot, shared among the channels.
Valves that are not admitted may waste what the admitted ones leave of 4.5% of the band, and 2.4% in any case. They get it as whole flows, trials first. The others get enough commands to lose one and still not fail safe.
Nothing changes while few tries fail, or the band is wide. Admitted valves are never thinned: their marks choose who goes.

## Each option

Points, in paired means of one run on each of the 15 plants that had from 1 to 94, with 25 s of alarm. These are the plants that were tuned on. The last column is the share of valves with a gap longer than their watchdog.

| | share | priority 0 | on time | failed safe |
|---|---|---|---|---|
| before, with [bare receipts](bare-receipts.md) in doubt too | 40.0 | 46.6 | 59.9 | 23.9 |
| a marked valve that gets few of its commands repeats no receipts (kept) | +0.5 ± 1.3 | -1.2 ± 1.8 | +2.0 ± 2.2 | -2.2 ± 2.8 |
| all tries count, not only failed ones, up to 25% of the band | +7.2 ± 2.6 | +6.2 ± 3.0 | +5.9 ± 2.6 | |
| up to 10% | +9.5 ± 2.9 | +8.6 ± 3.2 | +8.4 ± 3.4 | |
| up to 15%, with the rule for repeats, as in all rows below | +9.7 ± 3.2 | +9.9 ± 3.7 | +8.7 ± 3.5 | -11.9 ± 6.1 |
| that, with twice as many commands for the thinned | +7.1 ± 3.0 | +5.7 ± 2.8 | +6.7 ± 3.2 | -9.3 ± 6.7 |
| **only failed tries count, up to 4.5%** | +11.4 ± 3.6 | +11.0 ± 3.5 | +8.9 ± 3.4 | -6.5 ± 6.8 |
| up to 3% | +10.5 ± 3.5 | +9.1 ± 3.6 | +8.2 ± 3.5 | -5.9 ± 7.1 |

The last two rows gave thinned valves slightly fewer commands than the product does. The worst plant lost 4.5 points.
The forms differ by less than their errors. Failed tries were chosen because they leave a clean band alone, where a lost gateway's valves all need their trials at once.

| other plants, as in the bold row | share | priority 0 | failed safe |
|---|---|---|---|
| eight skids with a tenth of all frames lost | +3.0 ± 1.2 | +1.4 ± 1.4 | **+2.0 ± 0.9**, from 1.0 |
| four skids that lose a gateway | +1.9 ± 1.3 | +1.1 ± 1.5 | +1.0 ± 2.4, from 24 |

**On 20 plants that had not been run,** the product gained **12.5 ± 3.6** from 57.2, with bare receipts in doubt as part of the change. Priority 0 gained 12.2 ± 3.7, loops 8 ± 6 and what is on time 10.2 ± 2.9.
The valves that failed safe fell from 21.5% to 9%. The worst plant lost 5.6.

`time_to_mark.py` then marked the valve within 2 s in 97% of 65 trials. Its sensors had 94 to 100%.

## The cost

A thinned valve fails safe if it loses two commands running, where it could lose seven or more before. So more marked valves fail safe where the band is only just short, and far fewer where it had collapsed.
A gateway goes by the default watchdog, so a thinned valve with a shorter one fails safe sooner.

## What stands in the way

- A thinned command has its whole serial, and a receipt to itself. On one channel, 60 such valves fill the band without any trial, and those plants stay near 0.1. Only letting them fail safe would free it.
- A marked sensor's readings have no such ration. Each hop sheds for its own room, and knows nothing of the air.
- Each gateway counts only its own commands. Three in one earshot may waste three times as much as one.
