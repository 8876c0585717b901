# Budgets by majority

## The problem
Eight finds overdrew `window` after a pause, a restart or a split, and four spent a budget in which nothing had missed. The first kind read "I have heard
of no misses" as "there were none". The second came from the guesses that had been added to cover for the first: every controller that had a valve left a charge,
in case it was cut off and went on to promise. Raising the guesses would have made the second kind worse, so both were redone together.

## The design
docs/promises.md has the argument. A checkpoint is now written ahead: a flow is admitted only after a majority of the gateways has confirmed a checkpoint with an
escrow, and is marked before it can outrun it. Then a controller with no escrow is known to have promised nothing, and no guess is needed.

| choice | taken | not taken, and why |
|---|---|---|
| what confirms a checkpoint | the gateway echoes a batch number | the clock beat's echo. It takes up to 200 ms, so an alarm's start needed a grace period, in which a cut-off controller could pass its escrow. A gateway also answers beats while it ignores checkpoints |
| when it confirms | from memory, unless its disk has failed | after the sync. A gateway writes 512 flows' checkpoints a tick, so a large alarm would wait seconds, and slow disks would mark valves. The price is a known issue |
| a valve's escrow | at its present pace, with the mark due half a `min_period` after the command that fills it | at `min_period`: 9 of 20 misses for a valve of 1 s and 50 ms, at every power cut of its controller |
| who mends an empty disk | its peers | the controller, which has accounts only of flows that it promises, and may be the thing that died |
| a controller with a minority | commands, and neither promises nor saves | to send nothing would stop a plant of four gateways with two off. To save would put its higher serial over the majority's checkpoint |
| sensors | accounts by writer, as valves have, of which the worst counts | one record with `left_open`, which was added again by each standby |

Only the first column was built. The others were ruled out by the arguments given, not by measurement.

## Costs
- No promises without a majority of the listed gateways. Plants of two or three needed two already, but the controller must now reach both itself.
- Checkpoints go to every gateway, not to three, and a controller with no valve sends empty claims. Admission waits for one round trip, and up to 10 ms more.
- After the loss of most disks and the controller, 2,000 messages without a promise: 100 s at 50 ms, 33 minutes at 1 s.
- An escrow is written before the promise, and withdrawn only with a majority. A controller that loses its gateways between the two, and then dies, is charged for a promise that it never made.
  Seed 275 of the swarm at 7dd1527 met that: a mark ended 28 ms before two of three gateways lost power, and the next controller added 9 misses to the real 3, of 20. The swarm's model of budgets had no such charge, and
  called the flow `not_readmitted`. It now allows for one outage if a controller stops without its gateways (`Budgets.AnEscrowThatCouldNotBeWithdrawnIsChargedThoughNothingWasPromised`).
- Checkpoints have format 5. Formats 3 and 4 open (`OldCheckpoints.OfFormat3StillOpen`, `Budgets.OfFormat4StillOpen`).

## Holes that testers found in the argument
Each took something for known that was not: [that a controller which is heard is saving](bugs/cut-off-controller-seen-to-stop.md), [that a past once read stays read](bugs/absent-standby-trusts-stale-budgets.md), and
[that a first start means a new plant](bugs/first-start-vouches-for-budgets.md).

## Left open
- Disks that all go back in time can't be told from a power cut. To doubt them would cost 2,000 messages after every blackout (`Budgets.KnownIssueDisksThatAllGoBackInTimeRefillABudget`).
- A sensor's escrow was left at its present pace. That is now fixed ([bugs/alarm-unheard-as-controller-dies.md](bugs/alarm-unheard-as-controller-dies.md)).
