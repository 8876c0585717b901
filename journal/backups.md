# One command to back up, and one to restore

## The problem

The manual's way to back up a gateway was to stop it and copy its folder. In a trial by a model, an outage of 1.2 s marked over 50 flows and tripped a valve. The state folder was a second backup.
A restore needed `drill`, `founded`, `stores.seen` and a `renew` to be got right by hand, and nothing raised the boot counts on a new machine.

## Options

| how the stores are read | verdict |
|---|---|
| SQLite's backup into a file at the gateway, which is then fetched | Not built. It needs free space the size of the store, on a disk that is meant to fill |
| One read transaction, sent as it is read | Not built. The write-ahead log can't be reused for as long as it lasts, which is 9 minutes for 16 GiB |
| History's own queries, merged into one archive | Not built. It would be a third of the size. But a restore would have to make up stores, their table, checkpoints and terms, which is a second way to start a plant |
| **Pages of 256 KiB, each in a transaction of its own, and the notes with the last** | **Kept.** Entries never change, so the copy is the store of the last instant. A restored gateway is then one from a copied folder, which the swarm and the store table already cover |

The backup asks for 64 KiB at a time, on a link of its own, and the store's reading thread does the reading. So the gateway's own thread only encrypts.

## What `restore` does for the operator

| step | before | now |
|---|---|---|
| Tell a copy from the real plant | an empty file named `drill`, and other addresses | `--drill`. Without it, a gateway that answers or a state folder that is still there stops the restore |
| Make the gateways serve | `punctual renew` | their folders get the revocations, keys and lists that this machine knows of, and a file that vouches for that until they have met |
| Keep serials from repeating | only on the same machine, by the records outside the state folder | each count is raised by 64, and by one for every 10 s since the backup. No node uses them faster |
| Leave out `stores.seen`, marks and places | by hand | they are never saved |
| Notice a damaged copy | when a gateway found it | by the manifest's checksums, before anything is written |

A restore that is killed leaves `restore.unfinished`, so nothing starts from it, and the next one begins again.

## What comes from where

| what | from |
|---|---|
| Stores | the backup alone. At most one may go unused or be lacking, unless the backup itself lacks more |
| Which gateways, devices and flows there are | the plant's files, as an edit of the newest lists that are known. Gateways that the backup lacks are gone for good |
| Numbers, revoked names, keys and the certificates' end | the newest of the backup, a surviving state folder and this machine's records. None ever goes back |
| Addresses | `--addresses`, or else a surviving state folder's, the lists', and then the backup's |
| Boot counts | the highest that is known, with a margin |
| What none of those knows | the operator, who is told which devices' files are new, and to repeat revocations from other machines |

## The trial

A model that had not written it backed up the running pilot, also with a gateway frozen, and restored it after deleting everything. Every earlier row was back, history warned of the gap, and a later revocation held.
It also tried a damaged store, a missing list and a restore while the plant ran, and found nothing wrong. Later it was surprised that every flow of the restored plant was refused.
That is right, since the misses after the backup are unknown, but nothing had said so. Now `restore` does.

## Cost

The pilot ran live with its controller, on a busy machine, and its three stores were padded to 1.5 GiB in all. The backup took 31 s, and none of the 69 admitted flows changed its state.
The gateways' p99 host delay rose from 0.8 ms to 1.5 ms. Restoring took 3 s from the page cache. That is one run, and no larger plant was tried.

## What it does not do

- Every backup is whole. Since entries never change, a later one could take the earlier one's.
- It has each gateway's copy of a row, so three of most.
- History warns of the time from the backup to the restore, as it must. It also warns on every query of commands, status or the audit trail from before then, since such rows may have waited for any time to be stored.
- Revocations after the backup are lost if the state folder's machine is lost with the gateways. `restore` says so.
