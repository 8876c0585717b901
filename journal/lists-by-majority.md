# Revocations and lists go by a majority

**The problem.** Four known issues had one cause: somebody acted on what one folder or one disk knew.

- A gateway that was off during a revocation, or was restored, served the client.
- `provision` from a backup with no gateway in reach gave out numbers and keys that were in use. After an upgrade from 0.1.0 that gave a new flow a removed one's history.
- One gateway took a controller's `propose` alone, and confirmed it from its own disk.
- At 60 gateways `apply` opened 60 controller clients, spent its 2 s of patience in them, and said that nobody had a change that all had stored.

**The rule.** Write to a majority. Act only after hearing enough whole disks to meet every majority, or all disks. Nothing is agreed on: names only grow, and lists have a version.

## How a gateway knows that it is current

| option | verdict |
|---|---|
| Use the ring's pings | They reach only four neighbours. Widening them would change which peers count as working, and so where copies go |
| A 2 s lease for new connections too | A revoked commander could connect to a cut-off gateway within the lease, and then stay for good |
| **A poll for each new connection, and a lease for readers** (kept) | One round trip at connection. No traffic unless a reader is connected: then two polls a second to each peer |
| A verdict of its own on the disk | Checkpoints already have one, and names travel ahead of checkpoints on each link. Using it deleted the rules about new and copied folders |

`--revoke` waits out the lease if a gateway has not confirmed, so no reader is served after it returns.

**The price.** The last gateway left gives no history by wire. Of three, with one off and one restored, nobody can connect until the third is back or replaced. That case can't be allowed:
the revocation may have been on exactly the disk that is off and the one that was lost. Connected commanders go on.

**Wrong at first.**

- A poll's answer was taken to prove that the peer's lists had arrived. It proves only that their stamp has, since lists are fetched. The test of a gateway that had missed a change found that. Lists now wait while any peer is known to be ahead.
- A restored gateway kept its devices away until it had a quorum. That stopped it from storing readings beside one whole peer, for no gain, and three live tests showed it.
- Deferring the folder's lists gave the first clients the lists from before the start. Those that a gateway starts with now count as confirmed.

## Whether a plant has run

A backup from before the first start has the same bytes as a plant that has never run, and a new plant must be editable with no gateway to ask.

| option | verdict |
|---|---|
| Always ask for a flag | It breaks the documented first steps |
| Trust any folder that has not heard of a gateway | That is the bug |
| **Trust it only if it is the very folder that made the keys** (kept) | A mark holds its own inode and time of birth. A snapshot of the whole disk still passes, so keys carry names as a second guard |

Flow numbers whose names 0.1.0 forgot are still in the stores' serials and checkpoints. Gateways report the highest, and nothing below it is given out.

## A flow's name in its key

| option | verdict |
|---|---|
| A hash of the name in `FlowSpec` | It must be filled in wherever a directory is made, and a copied spec would carry a wrong one |
| Only for flows added later, as for devices | A new field in three stored formats |
| **A message key for each flow** (kept) | Gateways had one for each flow already. A device pays one AES key schedule a flow, and nothing on the air |

A heartbeat that speaks for a device's other flows still names them by number. It carries no reading or command.

## `apply` at 60 gateways

It now opens one light link to each gateway, waits while they answer, and a gateway fetches new lists from one peer at a time. These were not measured apart.
Removing one sensor from `make_plant.py site --scale 10`, twice, with 60 gateways and no devices on four busy cores:

| | 0.2.0 | now |
|---|---|---|
| result | "no gateway has taken the change" | in force on all 60 |
| time | 19.8 and 18.3 s | 11.1 and 11.9 s |
| its memory | 3.2 and 4.8 GB | 0.56 GB |

Whole directories still travel, to each gateway and from each to the observer that watches the flows.

## Left open

A backup from while a gateway was off the list still turns that one away. Exchanging lists first would let a removed gateway write lists, and such a backup could serve no client beside that one alone anyway.

**Tests.** `MissedRevocation.*`, `CutOffGateway.*`, `Quorum.*`, `Directory.*`, `Lists.*`, `SwappedFlows.*` and `test_majority_changes.py`. Those named `Limit*` show what can't be fixed.
