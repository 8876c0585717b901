# A disk's checkpoints are judged by its store's id

## The problem
The custodian decided for itself whether a disk was new, replaced, renamed or merely restarted, from boot counts, names and four notes. Each of its rules came from one bug, and
[a majority of new machines still passed for a new plant](bug-new-machine-vouches-for-budgets.md), which refilled every budget. The swarm showed that as broken windows once it drew such faults.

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

## Limits
Changes of the gateways' list that follow each other before the disks have merged can spend the budgets though no checkpoint was lost. Seed 103030 renames one of four, undoes that and removes another, within 2.5 s and with a fourth off.

A majority of new machines with founders' folders, with no witness left, is byte for byte a new plant. So is [a rollback with no witness](bug-restored-gateway-vouches-for-budgets.md).

**Tests:** `Custody.*`, above all `AMajorityOfNewMachinesIsNoNewPlant`, `AnOlderDiskInAGatewaysOwnFolderIsNotWholeIfAWitnessIsLeft` and `ARestartIsSentNoCheckpointsByPeers`.
