# Judging history's warnings

## The problem

The swarm failed an answer that lacked a row and called itself whole, and nothing else. A gateway that warned after every
power cut passed, and the released one did just that: 696 of 696 final answers in ten live runs. The swarm also spared one gateway as a witness, and never
changed the list of gateways. So it could not tell whether store ids (store-ids.md) were right. The rules here were written from the fault model, before their author had read that code.

## What counts as two lost disks

| Option | Verdict |
|---|---|
| A row really is on no disk | Too strict. Gateways can't know that the lost pair shared no row, so they must warn all the same |
| The gateways' own table says so | No oracle: it would repeat their mistakes |
| Two losses with no 10 calm seconds between, from the faults drawn | Chosen. It is the promise's own figure. It is lenient where repair took less time, or where unrelated faults break the calm |

To offset that leniency, half of the upheavals begin after all other faults, and a second rule covers trials that do lose two disks: an answer about later rows must be whole.

## Who is a witness

A rollback in place is excused only for the rows that it took, and only if nobody is left who heard the store for 2 s in its later state, and no running gateway has the row. The checker sees who hears
whom on the wires and when disks sync, and reads no message. It excused something in 4 of 1,400 trials.

Wrong guesses:

- **That any running client is a witness.** Two of 1,500 small trials then failed. Gateways take marks only from clients that may command, rightly: a reader could otherwise put losses on record.
- **That an added gateway is just one that was off.** The simulator let it found a plant, which gave false alarms in about one small trial of 70. It needs the folder of a plant that has run.
- **That every return undoes a departure.** Not if the plant had no store of its own meanwhile: it has then recorded its whole past as lost, and one that returns can't vouch for those that came after it.
- **That the lists' count of departures is witness enough.** A gateway that came and went unseen looks like one that never ran. The promise asks for somebody who knew of the rows, so this is excused too.

## What it found

With the released logic for stores, 7 of seeds 1 to 40 fail as `history_needless_warning`. With store ids none does.

Trials with under a dozen devices and little traffic take 0.3 s, against 4.4 s for the average seed, and have the same faults of gateways. About 5,100 of them were run beside the ordinary seeds, and found most of these.
Each find was reduced by dropping faults for as long as it still failed.

| Find | How often | Outcome |
|---|---|---|
| A copy, then a rollback in place to the former id beside another copy, with the third gateway off: rows lacking and no warning | 1 in 2,900 | Fixed: a store vouches for its copies only once it has heard every peer |
| A gateway took copies while it served no client, and was then rolled back beside a restored one: a lasting answer with no warning | 1 in 600 ordinary seeds | Fixed: controllers are told the marks of a gateway's peers |
| New machines for most gateways, and a restart of the controller, refilled budgets (`window`) | 3 in 2,900 | Fixed when the verdict on checkpoints moved to the table of stores |
| A power cut 10 ms after the first start spent every budget | 1 in 2,900 | The same |
| Three changes of the list within 2.5 s spend budgets, though half of the disks stay | 1 in 2,900 | Left: it errs safely, and shows as `not_readmitted` |
| A sensor that restarted during an alarm over its rate waited its `min_period`, and the record lacked readings (`bad_record`) | 1 in 800 ordinary seeds | Fixed in the scenario's sensor |
| A sensor loses power while only a standby can promise it, and the primary then holds an assumed miss that `owed_budget.cpp` does not count | 1 in 1,500 | Left: it shows as `not_readmitted`. The checker's sum is probably too low, and was not loosened |

Of 1,400 ordinary seeds, 15 showed `stuck` or `not_readmitted`. Nine of those are marked `budget_spent` and were not reduced, so not all need be the mesh's doing.

Not played: a restored folder with old lists, and a list that changes while some gateway or controller runs on.
