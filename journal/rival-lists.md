# Two lists of one version

## The problem

[Lists go by a majority](lists-by-majority.md), but a gateway saves a change before any majority has. Two proposals at once, or a power cut after one disk had a proposal,
left two lists of one version. The higher checksum won, even over a confirmed change. If both had used the next free number, neither won, and the gateways stopped working together.

## Options

| option | verdict |
|---|---|
| Send every proposal to one gateway | Controllers may differ on which, and it does nothing for the power cut |
| Reserve the version at a majority first | It needs a round and a sync more, and the loser's numbers must still be taken back |
| **Keep the confirmed lists until the next are confirmed** (kept) | One note in the store, and one flag on the wire |

## The rule

Lists are *tentative* until their gateway has seen a majority save them. Saving them is its one vote for that version. It gives way only to lists that a peer has seen confirmed,
or to a higher checksum once the votes against its own meet every majority. In both cases its own were never confirmed, so no client has heard of them. It then goes back
to the confirmed lists and on from there, so nothing of the loser stays. Until then the two gateways go on working together.

A change of gateways or channels is never tentative. Only `apply` makes those, one at a time, and [its argument](changing-gateways.md) needs a gateway never to go back a stage.

## Left open

- With one gateway of three off, a tie between the other two lasts until it is back. Readings go on, but the lists can't be changed.
- A gateway of 0.3.0 calls all its lists confirmed.
