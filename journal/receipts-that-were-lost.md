# Commands that arrived, and whose receipts did not

## The problem

On generated `any` sites, most lost loops begin with a valve's mark. On the yards among them, commands arrived and their receipts were missing: 52 against 5 commands lost on `any` 102, and 303 against 8 on `any` 110.
They went missing in runs of three or more, and one such run marks a valve at q = 0.99. A temporary trace followed each receipt that stayed at a node for over 250 ms.

| cause | evidence | change |
|---|---|---|
| A bundle was too long for a relay's slots | Bundles of 39 and 58 bytes expired at the same few relays after up to 1.4 s, with no try and almost no queue. A plan sizes a slot only for its own subtree's messages, so they had probably come by an alternate | A bundle holds 27 bytes at most, which fits the small parcel that every slot has room for. Commands of 9 to 12 bytes are answered in twos, and longer ones singly. |
| A repeated bundle can equal the lost one to the bit, so the relays that had seen it dropped it as a copy | Read from the code, and not traced. On `any` 107, all four runs of missing receipts were exactly one bundle | A repeat is `urgent`, and relays tell the two apart by that |

## What it gains

One run of each whole alarm, in points. The two changes were not measured apart, and the first also changes the plans.

| `any` | share | priority 0 | loops held |
|---|---|---|---|
| 101 | 97.1 → 95.2 | 92.3 → 95.5 | 70 → 80 |
| 102 | 71.6 → 72.7 | 82.0 → 92.6 | 11 → 56 |
| 103 | 97.9 → 99.4 | 99.7 → 100 | 93 → 93 |
| 110 | 69.6 → 68.8 | 95.9 → 93.9 | 44 → 67 |
| 202 | 50.0 → 54.9 | 93.0 → 94.2 | 44 → 44 |
| 206 | 85.8 → 83.0 | 99.7 → 99.5 | 67 → 100 |
| 106, lossy | 71.6 → 67.9 | 89.8 → 88.6 | 33 → 44 |
| 115, lossy | 71.0 → 66.8 | 66.7 → 63.0 | 7 → 0 |
| **mean difference** | **-0.7 ± 1.1** | **+1.0 ± 1.6** | **+14 ± 6** |

Four of these sites were chosen for their missing receipts, so the gain on others will be less. More single receipts take more air, which may be what the lossy sites lost.

Those runs also had slots sized for the shorter bundles. That marked a valve with commands of 32 bytes at 50 ms, in a quiet line of four, on 16 of 1,000 seeds, against none before.
With room for three receipts again it is none of 1,000. The table was not measured again.

## A bundle that came too late to explain a miss

The gate on `priority-inversion` failed with 11 wrong seeds of 288, where it was set for 1 of 159. In one such run the valve was marked for its first miss in 470 commands.
A miss counts as chance only if news from 0.9 s later arrives within 2 s of it, and the bundle with that news came 5 ms after that. So an admitted valve's commands now ask for prompt receipts until 2 s after a miss.

Seeds with a mark were 2 of 72 before and 3 of 144 after, which is no proof of a gain. All three that are left had five misses or more, mostly within 3 s. In the runs that were traced, the first relay has only windows that pre-empt, some 17 ms apart, so a command that has lost its fit there is never sent.
The gate bears a rate of 1 in 36, so it can still fail on another draw.

## Tried, and not kept

| tried | result |
|---|---|
| A command's failed try weighs less towards a hop's warning, as in a shared window (0.35 for 0.63) | On three lossy skids, the share rose by 3.6 ± 2.4 and priority 0 by 3.3 ± 2.1. But `time_to_mark.py` marked the valve in time in 95% and 92% of its trials, at three and five hops, and the promise is 95%. Unchanged code had 94% and 94% there, so it has no margin to give |
| A gateway keeps 8 ms in hand for each command, for 3 | Priority 0 rose by 2 to 3 on a rack and a lossy yard, and fell by 7 on a lossy skid, whose gateway's radio is full |
| It keeps more only for long routes: 0.3 of the bound beyond 25 ms | Share +0.7 ± 0.4 and priority 0 +0.4 ± 0.4 on four sites. It was not tried on full gateways, where pre-empting costs most |
| A bundle waits only as long as twice its path's bound leaves time for | Tried only together with the others here, on eight sites: share -0.3 ± 1.1 |

## What stands in the way

- **A lossy skid's gateway is out of air.** Its one radio for commands sends about 260 frames a second, with 1.0 to 2.1 commands in each, and 57% of the tries succeed. Promised commands miss only 0.5%, but 4 to 6% of all miss, so some valves must be out.
- **Small budgets.** A sensor of <1.2 s, 0.998> at 50 ms is marked, with no miss, whenever a reading takes over about 135 ms. On `any` 105 that held out 2.9% of all messages. On the other 13 small sites that were read, flows that met q and were held out had 0 to 2.2%.
- **Other long messages** can still be stuck at a relay with short slots.
- **A link that is 8 dB worse** is the fault that `time_to_mark.py` finds marked late for a valve. Over all its faults, 5, 6 and 8 of about 132 trials were late on three builds, where 6.6 are allowed.
