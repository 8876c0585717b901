# A lease and three rules

[status-rules.md](status-rules.md) tells how admission and marking grew to ten rules for `missing`. This is why they were replaced, and by what.
Runs are `punctual sim`, the radio is simulated, and the mesh changed while this was measured, so each table compares only its own rows.

## What was wrong

- A mark left its misses aside and every trial was short, so a path with 84% on time was admitted 148 times in two hours.
- The controller kept its own classes of flows, to share out what they may miss. It could not know the audit's, since an alarm may split a class and then be lost whole.
  That broke `overpromised` on 12 seeds of 20.
- A takeover, a restart or a pause was charged at its worst for 2,000 messages, and a split was charged too little. Nothing was ever settled.
- Nobody could say from the docs when a flow is admitted.

## Classes

If each flow pays for its own misses, every class does, however it is cut. The old journal had priced that at 23 valves marked against 15, and so I expected to need a shared pool.
The first build had none. The ledger's mark waits for the 2 s in which it still leaves the miss aside, and a fast flow pays for most misses meanwhile. The first build of the core, against the released program:

| mean of 1 to 4 seeds | share before | after | flows that chatter before | after |
|---|---|---|---|---|
| Marrowind `alarm`, with 40 loops in every run | 0.9936 | 0.9934 | 5 | 5.5 |
| `marrowind-1000` `crash-in-alarm` | 0.988 | 0.988 | 3 | 4.5 |
| `marrowind-1000` `faults` | 0.938 | 0.936 | 14 | 31 |
| pilot `crash-in-alarm` | 0.958 | 0.984 | 1 | 0 |
| pilot `faults` | 0.883 | 0.885 | 11 | 18 |
| pilot `herd` | 0.747 | 0.724 | 3 | 7.5 |
| `yard` 2 `alarm` | 0.841 | 0.859 | 57 | 55 |

More flows chatter under faults, since the second trial is 8 s where it was 10 to 30 s.

Shares hid the other price: a valve was marked for one miss among its first 100 commands. A planned restart of a gateway then cost the pilot a loop, and a lost gateway cost a plant of 40 loops four.
So a pool came back, but only for a flow's first miss, and with a bound that holds for any part of the class. A loan with no such bound is not safe: an outage adds messages to a class that earn nothing.

## The test's threshold

The story in which a relay loses 30% of what it acknowledges, over 100 seeds, against Marrowind's `alarm`, over two. The old rules found 64 in time.

| threshold | misses of a run that count | found within 2 s | share | loops |
|---|---|---|---|---|
| ln 100,000 | 3 | 26 | 0.9934 | 40, 40 |
| ln 100,000 | 6 | 51 | | |
| ln 100,000, testing from a fifth of 1 - q | 3 | 74 | | |
| ln 10,000 | 3 | 37 | 0.9942 | 39, 39 |
| ln 2,000 | 3 | 52 | 0.9951 | 39, 40 |
| ln 2,000 (kept) | 4 | 60 | | |
| ln 400 | 3 | 69 | 0.9938 | 36, 37 |

I had guessed that a lower threshold would cost share. It costs loops first: at ln 400 two misses mark a valve. Testing from a lower rate finds more, but then a flow that just keeps its promise has no
stated rate of false alarms. Counting six of a run marks a fade of a quarter of a second.

## How long a trial

Two demands pull against each other. `relapsing` breaks at about the fifth mark of a path that fails in bursts. The swarm wants a flow back within a minute of the last fault.

| rule | result |
|---|---|
| double at each relapse, without limit | `late-gateway` passed its first 6 seeds. With the next row's change, one broke |
| halve it if the debt has not grown since the last mark | `relapsing` on 1 seed of 6. An outage's misses come to light after its mark, so the debt seemed not to have grown |
| double, and make it twice the longest calm that then failed (in "Decide status by a lease, a budget, one test and a ledger") | `relapsing` on 1 seed of 20, and 4 swarm seeds of 150 not back in time. In one, a flow that had missed nothing sat out a minute for lost heartbeats |
| double up to 32 s; from the fourth mark, triple if chance does not explain the record (kept) | no `relapsing` on 40 seeds. 4 swarm seeds of 200 not back in time, of which one was another fault |

The halving was a wrong turn. It was meant to cure a test in which only 18% of a late sender's readings were promised. The cause was elsewhere: readings were given up as if the one before had been
sent a whole `min_period` earlier, so the flow really missed 5 to 15%. Waiting by the gap that the device reports took that to 63%. The old rules had passed that test by readmitting a path that never met q.

With the router `contention`, `bad-path-readmitted` still broke `relapsing` on 1 seed of 60. The minute that clears a flow's relapses ran from its mark, so a path that had waited minutes for a lull
started afresh. It now runs from the flow's return. My first guess was another hole, and closing it left that seed as it was: a fast flow left even a tripled trial once it had earned its last spell's debt.

A hard guarantee is out of reach: it would hold a flow out for ever after its fourth outage, since the controller can't tell a repaired path from a lucky one.

## The old tests' limits

The core came with several of the old rules' tests loosened. Each has its old limit again, but for two.

| old limit | what meets it |
|---|---|
| seven misses in a second mark nothing | the test's verdict is taken when the mark is due, so a bad moment can pass |
| back within 80 messages on a good record, but after 4.5 s if it has gone on missing | a trial of 3 s, which grows to 5 s while it fails |
| a flow that keeps falling silent is never marked three times in a minute | the second trial outlasts the time between the marks |
| a valve may miss one command in 80 for a while | a loan of up to 2.5 misses, where it was one. The pool's bound is unchanged |
| a slow flow with 30 ms is marked within 2 s of its own link getting worse | a warning alone marks a flow with time for only eight tries |

- **100 new flows that each lose 2% are never marked.** This holds from their fortieth message. Before it there are 50 marks, and `overpromised` needs such marks. After 10 s, some 19 flows have
  20 misses in 190 messages. If an alarm then takes just those, and outages that marks excuse bring them to 2,000 messages, their class is at 0.9. The old rules broke `class-excused` in that way.
- **A successor is charged at most 11 for nine commands in flight.** This holds once two gateways have seen the first controller stop. Until then it is 13, since that one may be cut off and still
  sending. The old charge let valves end a split with 21 to 23 misses of 20.

The tests of the old classes went with them, and `Pool`'s tests ask the same of the ledger. A forecast that gets much worse no longer marks a flow whose messages refute it.

## A gateway's loss

`plan-ignores-late-fault`, as the mean of 8 seeds. Each row adds to the one above.

| rule | loops | share |
|---|---|---|
| 904b622 | 35.0 | 0.990 |
| the core | 29.0 | 0.975 |
| the test rests during a failover | 31.1 | 0.988 |
| the other gateways' `weak_link` has a second to change | 32.0 | 0.989 |

I first took the valves' `weak_link` marks for hops' warnings, and excusing those changed nothing.

## A valve's budget between controllers

One list of misses can't be merged after a split: taking the worse loses misses, and adding counts some twice. So each controller owns an account, with a number that rises at each save, and passes the
others' on. Any two that meet then agree.

An estimate is settled only by someone who knows. I first meant to ask the valve what it was handed, but the commands that matter are those that reached nobody, and only their sender knows of them.
A controller that was killed never says, and looks like one that is cut off. The gateways can tell those apart, since only the first one's links close while it is still talking.

## A frozen controller

It was charged for every reading that it slept through: 80 of 100 after 4 s, and then out for 100 s. But `admitted` is a lease. Its mark is now dated to the lease's end, and only if it was frozen for over 2 s, so that
a host that is merely late can't hide that.

## A hopeless valve's fourth mark

On `late-gateway` seed 17, a valve on a path of 7 to 9 hops passed trials of 16 and 32 s in lulls, and lost most of its commands after each return. Its fourth mark alone broke `relapsing`,
before any trial was tripled. Now a flow that has three marks over more than two minutes, and missed a quarter of its promised messages, waits an hour or for a change of the plant.
Seeds 1 to 20 then break no rule. It is still no proof: `etx` on `works` 100 with two radios, settled, broke the rule before this change.
[allowance.md](allowance.md) has the rule that replaced this one and the tripled trial.
