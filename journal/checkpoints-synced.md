# A checkpoint is confirmed only once it is synced

## The problem
A gateway confirmed a checkpoint from memory, and wrote it 0.1 s later, or seconds later if thousands had changed. A power cut of the gateways and the controller in between
gave the next controller an older budget. [The first design](budgets-by-majority.md) had accepted that, because the notes hold 128 flows each and only four were written a tick.

## Options

| option | a batch of 100 scattered flows writes | verdict |
|---|---|---|
| write the changed groups at once | up to 100 notes of 8 kB, in the sync that readings wait for | not built |
| a note for each flow | about as many pages of SQLite | not built |
| an entry in the log of rows | 6 kB, but retention, repair and scrubbing would all have to know of it | not built |
| **a journal of notes: one for each sync, removed once the groups' notes have caught up** | 6 kB | **kept** |

The journal's note is made just before a write starts, so a checkpoint waits for at most the write under way and its own.

## Slow disks
Promised share, once each. `slow-disks` is marrowind-1000 in an alarm with every sync at 25 ms. The others are the pilot with every D at 2 s, and all disks slow from 50 s on.

| | from memory | after the sync | and with the escrow allowing for it |
|---|---|---|---|
| `slow-disks` | 0.982 | 0.985 | |
| pilot, 200 ms | 1.000 | 1.000 | 1.000 |
| pilot, 400 ms | 0.994 | 0.810, and valves 0.36 | 0.994 |
| pilot, 700 ms | 0.675 | 0.442, and valves 0.18 | 0.680 |

The first row's difference is the mesh's chance: 974 flows were held before, and 970 after.

The old guess that slow disks would mark valves was right, but only from about 400 ms. Receipts wait for the same disks, so more commands are in flight than the escrow allowed for, and the larger escrow
came too late. It now allows for two syncs of a majority's disks, up to a second, as it does for a long wire. A controller that dies on such disks is charged that much more.

**Tests:** `Custody.ACheckpointThatIsConfirmedOutlastsAPowerCutInThatInstant`, `Journal.*`, `SlowCheckpoints.*`. `ReleasedCheckpoints.*` opens notes that the code of each release wrote.
