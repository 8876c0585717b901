# A disk's checkpoints are judged by its store's id

## The problem
The custodian decided for itself whether a disk was new, replaced, renamed or merely restarted, from boot counts, names and four notes. Each of its rules came from one bug, and
[a majority of new machines still passed for a new plant](bugs/new-machine-vouches-for-budgets.md), which refilled every budget. The swarm showed that as broken windows once it drew such faults.

## The design
The table of stores now answers that question for history, so the custodian asks it. A disk is whole if its id is from the founding, or if it has copied its peers' checkpoints under its present id.
Three messages and five states of a peer became one message. What stays is particular to checkpoints: the count of whole peers, the merge after the list gets shorter, and the record of a loss.

Checkpoints between peers are now pulled. Before, each link that came up carried all of them both ways, which is 1.6 MB for each of 59 peers at ten times Marrowind. A gateway that is whole needs none, since controllers read a majority.

Two guards are kept for a new machine that was given a folder from before the first start, and so takes itself for a founder:

- It answers no peer before its table has a majority of the gateways.
- An answer counts only if the asker's table has that store as the only live one at its address. Otherwise two such machines would vouch for each other, between the moments at which each learns of its predecessor.

One old rule was dropped: a founder that met an empty disk gave up being whole. A true founder that starts late would then turn one lost disk into a loss of all budgets.

## A hole that both versions had
Both took gateways to leave one at a time, and a gateway that had never run to have lost nothing. Swarm seed 350168 renamed two of three at once. The third had been off while a valve spent 14 misses, the two newcomers
copied its old checkpoint, and the window held 21 misses of 20. A newcomer now counts as a lost disk if it may have taken another's place, and the list whose majorities must be met is longer by every departure that no disk has made up for.

## Who is a newcomer
A newcomer is not whole yet but has lost nothing, so it does not count towards a loss. It was known by a late address with one store in the table, which was wrong both ways.

- Seed 103030 renames one of four gateways, lists the old name again and removes another, within 2.5 s. The one that came back had two stores, passed for a lost disk, and spent every budget.
  But its first store was counted already, as a departure. The table now says which stores went by leaving the list, and a gateway with one store since is a newcomer.
  Waiting for the old store to be found `returned` was the other option. That needs a witness and all of repair, and says more than is needed.
- A gateway that was added long ago stayed a newcomer when its checkpoints were damaged, since it keeps its id. Beside one lost disk of three, no loss was recorded, and the budgets were refilled. Its word now says that it is damaged.

## Limits
Two renames of three gateways, with no run in between, spend the budgets though the third may have had every checkpoint. Only the disks that left could show that.
Take two runs in which the third gateway stops in the same state. In one, the other two stop with it. In the other they start again, are a majority, and confirm checkpoints that spend every budget.
After the renames the plant has the same disks in both, so a design that leaves budget in the first overdraws a window in the second. `provision` refuses the second rename until the first one's folder has been moved away.

A majority of new machines with founders' folders, with no witness left, is byte for byte a new plant. So is [a rollback with no witness](bugs/restored-gateway-vouches-for-budgets.md).

**Tests:** `HastyChanges.*`, `RenamingOneOfThree.*` and `Custody.*`, above all `AMajorityOfNewMachinesIsNoNewPlant`, `AnOlderDiskInAGatewaysOwnFolderIsNotWholeIfAWitnessIsLeft` and `ARestartIsSentNoCheckpointsByPeers`.
