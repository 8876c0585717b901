# Stores have ids, and a restart is no loss

## The problem

A disk had no identity. Gateways guessed from names, lists of lives and times of day whether a disk was new, old or
only restarted, in `standing`, `lives`, `relived`, `departures` and `damage_losses`. The guess erred both ways:

- Two gateways that were off together put a loss on record for good. After ten live runs, all 696 final answers warned,
  and none lacked a row.
- Five ways of renaming a gateway invented a loss of all history.
- New machines for every gateway lost all history with no warning.

Each earlier fix had added a flag. `Standing` had eight, and three states.

## The design

An acknowledged row is on two stores. So a row can be lost only if two stores go, and neither had its rows copied after
the other went. `store_table` is that sentence: a table that merges like a set, and pure functions over it.

- A store has a random id. It takes a new one whenever it may lack something that it confirmed.
- When a store goes, each other store counts the batches that it holds, until peers have confirmed them all. Then it
  writes its id into the gone store's entry.
- Losses are worked out from the table, not recorded. So late news withdraws one, as when a disk comes back.
- Rollbacks are found by witnesses. A mark is a store's id, the number of its start, and how many syncs it had made.
  Peers and controllers hand the last one back, and the disk checks it against its own list of starts.

## Options

| question | option | verdict |
|---|---|---|
| When is a lost store made up for? | Once every gateway has had all that every other offers | Dropped. With one of 60 gateways off for a week, any two disks that were replaced in that week would be a loss |
| | For each pair, as the holder sees it | Chosen. It also replaced `handing_out`, by which a stand-in's new disk waited for copies that it is never offered |
| Where do marks live? | In the table, the highest winning | Dropped. A disk that is rolled back and restarted soon has a higher mark than its witness, and the merge erases the evidence |
| | With each witness, until the owner has checked it | Chosen |
| What does a controller hand back? | The mark of the gateway that it greets | Tried. It missed a removed gateway whose only peer had a new machine |
| | Every gateway's | Chosen. The swarm then found a gateway that took copies while it served no client, so pulses also name the marks of peers |
| Damage beside a lost store | Keep the store open until the damage is mended | Tried. `caught_up` stayed 0 on every gateway until retention, and 4 of 40 seeds of `LostPasts` failed for that |
| | An entry in the table, with a flag for `mended` | Chosen. It is `damage_losses` in 15 lines |
| Dates of lost rows | The span of dates that a store's rows bear | Dropped. Witnesses know it only up to the last offer, and one row dated a year ahead would make a later loss cover that year. `misdating` stays: 84 lines |
| Founding | A command of its own | Dropped. It would break every script that deploys a plant |
| | The folders of a new plant found it, and later ones carry the file `founded` | Chosen. A folder from before the first start, used again for every gateway, still passes for a new plant |
| Recovery | A command that records the loss | Not needed: blank stores that have heard each other, and no founder, draw the conclusion themselves |
| A store of 0.1.0 | Adopt it only on request | Dropped. Every upgrade would need the flag, and would give it with a foreign store in place too |

## What the random test found

`RandomLosses` draws crashes, blackouts, partitions, slow disks, rollbacks, copies, new machines, removals and renames.
With one loss at a time, no row may be missing and no warning may last. With many, every missing row must be warned of.
The old tests all passed before it was written. It then found, in 600 to 3,000 seeds of each kind:

| fault | fix |
|---|---|
| A snapshot from during a repair was blamed for copies that it had made before it was taken: a needless loss | First, marks and copies were dated. The swarm then found a rolled-back disk that told its peers of its copies, and crashed before it had noted when it made them: a true loss went unreported. Now a store vouches for its copies only once it has heard every peer, and the dates are gone |
| An old snapshot met a later store at its address, and declared its own id whole: a true loss was withdrawn | An id returns only if the disk accounts for the last mark that anybody saw |
| A blank store that crashed before it had met a peer gave up its id for nothing, and that made a pair with a removed gateway | A store that is being filled keeps its id |
| The controller's case above | |

Two more were the limit that the manual states: the only witness had not yet seen the later state.
Most of its first failures were the test's own: the helper for a planned restart had carried a time of day across two
monotonic clocks.

Two finds of the swarm stay, as limits:

- Two stores left together, and no other gateway had met one of them. Taking every departure with no store in the table for a lost
  store would warn of that, and would also bring back the loss after two renamings that were provisioned and undone.
- Every gateway was renamed at once, and the old ones came back with their disks. The loss stays. A founder that returns
  can't vouch for the stores that came after it.

With 60 gateways and no radios, each sent 6.5 kB/s at 10 readings a second, and 50 kB more when one disk was replaced.

## What it gives up

Two disks that are rolled back in place, with no witness left, are no longer reported. The old rule did report that
after a crash, because it reported every crash.

## Details that the manual leaves out

- The file `store.mark` gives away a store that was put back. A copy of a store that is gone withdraws a possible loss up to the time of that copy.
- A store of 0.1.0 is refused if it is of unknown origin or has no history in common with its peers', unless `--adopt-disk` says that it is this plant's.
- For retention, the time for which a gateway was off counts only slowly, so its rows may stay that much longer.
