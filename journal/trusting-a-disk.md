# What a gateway may delete, and what it may claim

## Problem

Testers found 16 ways to lose rows, or to have a short history called whole. In each, a gateway went by its own disk or its own clock.
Only the designs that were chosen were built. The others were weighed on paper.

## What a row ages by

1. **Its own time,** as before. That is the early end of an interval, or whatever a controller said.
2. **A clock of running time that gateways pass round,** with no time of day in it. But new machines that run by themselves start it at zero, and when an old gateway
   returns their rows are suddenly months old. Guarding against that needs the time of day again.
3. **The late end of the readings' intervals.** It is in the batch, so every disk gets the same, and the format of entries stays. Chosen.

A segment is the unit of trimming, so it must hold batches of one age. Copying the young ones forward at each trim would write most when the disk is fullest.
A repaired page becomes a segment of its own instead.

## What is known of a trim

A horizon alone can't be undone, since a time does not say when all is back. So the batches that went early are listed too, up to 1,024 runs. A trim is one disk's gap.
That alone would be unsound: X trims a row, Y loses its disk and catches up, and one gap is tolerated. Recording a loss there would be wrong when Z has the row.
So Y takes X's list as its own. It is rid of it when Z supplies the batches, and otherwise two gateways warn, however often the disks are replaced.

## Who says that a disk is whole

1. **The boot ledger.** It knows earlier lives, but keeps only the highest count, and a restored counter overtakes that within a second.
2. **Every peer, at every start.** Sound, but with one gateway dead, each planned restart of another would leave history in doubt until it is back.
3. **Every peer, or one that is whole if the folder shows no sign of being a copy.** Chosen. It is wrong only if a folder is rolled back in place, the witness was away for all of the
   lost life, and the gateway that knows is down. It is put right when that one returns, if the gateway has not restarted since. A tester [showed that](bugs/absent-witness-confirms-a-rollback.md), so one witness now does only for a planned restart.

A folder that is known to be a copy is in doubt without asking.
Lives are random numbers. A disk lists its last 64, and a peer keeps one for each gateway until that gateway lists it.

## What went wrong

- At first an unconfirmed gateway was watched by all peers for 6 s, like one in doubt. In a plant of 60 that made four times the traffic after a start. It now gets one offer from each.
- Each start writes more notes, which shifts the simulated disks' random draws. `CutOff.TheNextReadingIsDelivered` then failed for one parameter. The trace showed the reading on both disks, 5.1 ms
  in the air and 3.2 ms in one sync, against a deadline of 9 ms. Seeds 2 to 25 passed. Its disks now take their mean time for each sync.
- A copied folder first only asked every peer. One of 848 runs of random faults then had a short answer called whole: its only witness had got a new machine meanwhile. So a copy is in doubt at once,
  and a first start is not confirmed by empty disks alone. After that, 900 runs had none. Copying all of a plant's folders now puts the time that it was off on record as a possible loss.

## In the swarm

The swarm restores folders, replaces machines, damages stores and trims by age, from a random stream of its own, so that the other trials stay as they were. It does not trim by size: most of its plants fill only a few segments.
Two lost disks used to excuse the audit's count of copies for the whole trial, and any warning excused a flow's whole history. Now each second in which a row is on no disk gets a question of its own, which must warn.
At first the trials that trim asked for all of the past at the end, so nine answers in ten warned and proved nothing. They now ask for what should be kept.
With a planted bug, by which a new or restored folder takes itself to be whole, 3 of 85 seeds with two or more of these faults failed with `history_gap`, and none does without it. That is too rare for a test among the planted bugs.
A wrong clock that wipes rows needs a step and a trim in one trial, and no such bug was planted.

## Still open

If every gateway that knew of a life is replaced at once, only [a controller that runs on](bugs/every-gateway-replaced-at-once.md) can tell.
