# What a row ages by, and how a store keeps room

Two ordinary faults deleted rows that were minutes old: [slow clocks that were set right](bugs/clock-set-right-wipes-new-rows.md), and
[another program that filled the disks](bugs/full-disks-delete-new-rows.md). The options that were dropped were weighed on paper, and not built.

## Age

| option | verdict |
|---|---|
| Let the age clock go back with the time of day | Dropped. It protects against the age limit, but a full log would still drop the misdated rows first |
| Stamp segments with the gateway's own running time | Dropped. Time switched off is missing from it, so repaired rows and a gateway's own would be trimmed out of order |
| A running time that all gateways share | Dropped. A new disk stamps too early until it has heard the others |
| Never stamp below the newest segment | Dropped. One segment that is dated a month ahead would spread to every disk, and stay |
| A birth: the later of the date and the age clock | Chosen. With right clocks it is the date, so nothing changes |

The age clock runs at up to twice the monotonic clock's pace, so a leap ahead used to halve every row's life. Slowing that clock was tried, and failed `ClocksAhead.LeaveAFullLogToThePresent`:
births then lag, and new rows go before old ones. So it keeps its pace, and what it gains beyond 1% is added to the rows' lives.
The cost is that rows outstay `--keep-days` by the time that their gateway was off, which takes a hundred times as long to make up.
The swarm used to draw no short retention where two clocks step, and now does.
A page of a repair carries its birth and the sender's age clock. A new disk can then take rows that look a month old by their dates.

## Room

| option | verdict |
|---|---|
| Stop writing, and use the peers | Dropped. A disk that is merely small would fail for good, and with all disks full the plant would stop |
| A ballast file | Dropped. The other program takes each block as it is freed |
| Free pages inside the database | Dropped. Each is written twice, and is in every backup |
| Blocks beyond the file's end | Chosen. They cost no writes, and no copy has them. SQLite cuts the file at each checkpoint, which frees them, so that call is switched off |

The reserve is an hour of every flow at its `min_period_ms`, from the lists. A measured rate would be too low before the first alarm.
A disk that can't grow, and has used half of its reserve, no longer counts as having room. Ordinary repair then copies its rows to the next gateways that do.
