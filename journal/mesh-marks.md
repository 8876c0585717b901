# Which rules mark flows on the planned mesh, and what should replace them

**The problem.** One mark loses a loop, and the controller has nine ways to mark for misses. A temporary trace named the rule behind each mark, in alarms of 20 s, before [shedding](mesh-shedding.md) was redone.

| marks of loops' flows | ledger | sequential test | presumed lost | silent slices | warning of a hop | router's verdict | other |
|---|---|---|---|---|---|---|---|
| `works`, 8 radios, `overload` | 17 | 5 | 0 | 0 | 0 | 0 | 0 |
| Marrowind, 2 radios | 56 | 7 | 8 | 0 | 0 | 0 | 2 |
| `works`, 2 radios | 173 | 29 | 1 | 5 | 0 | 3 | 1 |
| `any` 3 | 11 | 9 | 4 | 1 | 0 | 3 | 0 |
| `hall`, `overload` | 5 | 8 | 1 | 7 | 16 | 4 | 0 |

**The ledger marks most valves.** On `works` with 8 radios they were 0.994 on time, and 0.936 promised. A class must keep q however an alarm later cuts it, so its pool lends five misses to all 180 valves together. That is no slack in the rule: if each valve has sent 200 commands and 0.3% miss at random, the worst ten have about 25 misses where 20 are allowed (worked out, not measured). At 0.1% they pass. So valves hold their loops only near 0.999.

Lending more would let an unlucky alarm break `overpromised`. **No rule of the controller was changed.** Whether each single mark was needless was not replayed.

**Verdicts mark most slow flows.** In calm, `hall` had 147 marks for a bound over D, and 10 for misses. On Marrowind with 2 radios, 346 of 928 flows of priority 2 were not admitted when the alarm began. A quiet hop has few samples, so one fade probably decides its bound for 4 s.

## The rewrite, once the old mesh is gone

1. **The budget.** One invariant: mark at the last moment at which the worst that may have happened unseen still keeps `window`, `silent` and `overpromised`. `may_overdraw`, `SilenceWatch`, the ledger's balance, `doubted` and the allowance are five forms of it. Each should give a time, and the flow take the earliest.
2. **One sequential test.** A hop's warning, a bad verdict and a lost gateway should add their log odds to `MissTest`, in place of `Warnings`, `presumed_lost` and the credit of `PathNews`. A slow flow's clean record then outweighs a passing forecast. Today only messages under the forecast count. `shed` and `over_rate` are facts, and mark at once.
3. **The ledger** only sets a trial's length. `shed` should be no relapse, since the relay already decides when there is room.

With that, the source can lose its own rules for heavy trials, since ranks do their job.

## Slow flows that have proved their path

Under `interference`, 2.8% of all messages were on time and not promised. A quiet hop's last few samples decided a slow flow's verdict, and a flow that was out got worse service.

A sensor that has sent 1 / (1 - q) readings without a mark is now held out only if a quarter could be late. The row went from 0.970 to 0.978 (40 s, one run each, with changes to the tree), and to 0.991 with retries within the cycle. Doing this in the controller, which knows what was on time, would be sounder. [That has been done since](path-proofs.md).

**Rests.** `slow-disks` had 0.96, since readings waited out idle cycles on a bound that counts at most 20 ms for disks. Counting 60 ms gave 0.94, and no rests at all 0.996. Kept: a reading rests only with three cycles in hand, which gave 0.986 later. Each is one run of 15 s.
