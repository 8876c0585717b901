# An allowance for `relapsing`, and what a mark costs

Runs are `punctual sim`. The mesh changed while this was measured, so each table compares only its own rows.

## The problem

`relapsing` rested on a tripled trial and an hour's wait for a hopeless flow, and had broken once. On `late-gateway`, 3 seeds of 20 had 0.89 to 0.97, with flows out of budget when the gateway came.

## What can be proved

No rule both keeps `relapsing` for certain and always lets a flow back. Only promised messages earn, so a stretch that is at its limit stays there, and a path may fail at each return.
The fault swarm wants flows back after faults that the controller can't see. So the rule is exact up to that limit, and makes one stated assumption after it.

| after the allowance is used up | verdict |
|---|---|
| out for an hour, or until a visible change | a repaired path waits an hour. Not built |
| out for as long as the trouble has lasted | one long outage costs as long again. Not built |
| twice the longest lull | with random trouble, about one flow in ten meets such a lull. Not built |
| **four times the longest lull, and then only the least allowance** | kept |

## Late gateway

I had guessed that the flows spent their budgets on real misses. Three things did it.

| cause | cure |
|---|---|
| a 1 Hz sensor that lost 38 readings in an outage was charged all 38, as they might have been an alarm in the lease's 2 s. It had missed 2 under its promise | reports say how many readings have kept their period |
| a valve was readmitted during a total loss: its trial of 1 s was over before its last miss was counted | it needs a later receipt |
| a valve spent its last misses in a lull | it outlasts its lulls, if another outage would leave it too little |

With the first and third, 2 seeds of 40 were under 0.995, through a bug that pushed true estimates out of their list. Without it, none of seeds 21 to 44 was.

One later seed had 0.9948. A flow had lived down each mark, so its lulls were forgotten, and it was let back until its budget was gone. They are now remembered while over a third of the budget is spent.
The worst of 20 seeds is then 0.998.

## On time but unpromised

The gap between the on-time and the promised share, over a 25 s alarm on two cells of `works` and two of Marrowind with two radios. Of the gap, 97% followed a mark for `missing`, and
three quarters a second or later mark, often with the first from before the alarm. The ledger made 100 of 225 such marks of fast flows, which had earned little at 1 Hz. One run of each:

| rule | gap | `works` share | Marrowind share |
|---|---|---|---|
| before | 0.169 | 0.831 | 0.586 |
| an alarm's start wipes out relapses | 0.138 | 0.888 | 0.646 |
| flows in an alarm share a balance | 0.144 | 0.861 | 0.570 |
| **both** | 0.107 | 0.919 | 0.616 |
| both, and a trial rests only after four misses | 0.132 | 0.860 | 0.562 |

A run's share varies by about 0.05, so only the gap says much. What is left is mostly flows that miss 3 to 8% in bursts, and fail the test or their trials.

Stopping the doubled trial at 16 s made a flow that keeps falling silent chatter, so it stays 32 s.

## A slow flow's trial

In the story of a relay that hardly hears, a 1 Hz valve was readmitted in the fault on about 22% of seeds, on one lucky command. Asking for four messages without a warning made that 17%.
A trial of up to 8 s while misses follow successes made it 11%, and was kept. The rest return in the fault's first 20 s, or on a long run of luck.
The share of flows back 5 s after a gateway's loss was 96.6% and 94.7% with it, and 96.9% and 94.5% without, on 30 seeds.

On 200 later seeds that story failed 14 times, and its own seed was among the failures. Traces showed a valve that missed only one command in eight, whose hop's warnings lapsed for 11 s.

| further rule | seeds that fail, of 200 |
|---|---|
| the trial may be as long as all the time lost, less 2 s | 12 |
| up to 16 s, and twice the time lost beyond 3 s | 11 |
| twice the longest lull | 14 |
| **wait half as long as the link was weak, up to 16 s** | 6 |

The first three missed because a trial does not run while a hop warns, so it sees no lulls. The cost is a later return after a real repair.

## A slow valve's reserve

On `two-power-dips`, two restarts cost a valve at 250 ms 15 of its 20 misses on 1 seed of 20, and it then lacked the six that a return needed. It has only four commands in flight.
With a reserve of four, seeds 1 to 80 all have 0.995 or more.
