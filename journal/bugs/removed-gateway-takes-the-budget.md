# Taking a gateway off the list hid the loss of a checkpoint

- **Found by** the tester of clients' records, a model.
- **Showed as** 117 promised misses in a window that allows 100, in 3 of 3 runs. GW-1 was off while a budget was spent. Then GW-3 was taken off the list, and GW-2 got an empty disk in the same stop.
- **Cause.** Majorities were counted by the new list. One whole gateway meets every majority of two, so GW-2 and the controller both took stale GW-1's word. The checkpoint had been confirmed by two of three.
- **Fix.** A gateway that learns of a departure vouches to no controller until it has merged the checkpoints of enough whole disks for a list that is one longer. Meanwhile it tells its peers `FormerCustody`,
  and an empty disk counts by the longer list too. If all have been heard and too few were whole, the loss goes on record. A note keeps the merge, so later restarts and new disks count by the new list.
- **Not built.** To count by the longer list only on the empty disk is simpler. But the controller could still read the past from GW-1 alone, and a plant of two would record a loss at every later change of a disk.
- **Cost.** One more peer message, sent only after a departure. [A renaming needs no merge](renaming-counted-as-a-shorter-list.md).
- **Limits.** It relies on gateways leaving one at a time, which provisioning demands. A gateway that starts from files with the old list can make an empty disk whole for a moment, until it learns of the departure and records the loss.
- **Result.** The script gives 78. A sound plant that removes or renames a gateway has its flow admitted 2 s after the restart.
- **Tests.** `ShorterList.*`, which fail if departures are ignored. `Custody.SoundGatewaysThatLeaveOneAtATimeLoseNothing` and `Custody.APlantWhoseListShrankBeforeItRanLosesNothing` guard the sound plant.
