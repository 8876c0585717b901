# One sync for three batches

**The problem.** A gateway's cost follows its events, not its readings. Each batch goes to three disks, and batches from three gateways reached a disk at different times, so each had a sync of its own.
At Marrowind's peak, a reading of a few bytes cost all gateways 186 µs and 6,230 bytes written, which wears their flash.

**The design.** A gateway that seals a batch at least every 5 ms seals at the even milliseconds of the plant's clock. Its disk waits up to 400 µs until it has a batch from each gateway that copies to it.
A calmer gateway still sends its first reading at once, since nothing would come to share the sync. A reading that is short of time still waits for no batch.

## Each change's own gain

`gateway_load 6 12400 5` on an idle 32-core EPYC, old and new in turn, three runs each. Costs are for all gateways together, with a kill and a refill.

| | µs a reading | bytes written | p50, ms | p99 | p99, one killed |
|---|---|---|---|---|---|
| before | 181 to 197 | 6,160 to 6,260 | 1.7 to 1.8 | 3.4 to 3.5 | 3.4 |
| shared syncs alone | 140 to 153 | 4,300 to 4,330 | 2.3 to 2.5 | 3.7 to 3.9 | 3.6 to 3.9 |
| pages of 1 KiB alone | 183 to 189 | 3,920 | 1.7 to 1.8 | 3.4 to 3.5 | 3.4 |
| both | 138 to 153 | 2,710 to 2,730 | 2.3 to 2.5 | 3.5 to 3.9 | 3.5 to 3.8 |
| pages of 512 bytes, and a wait of 250 µs | 155 to 167 | 2,580 | 2.3 to 2.4 | 3.6 to 3.8 | 3.6 to 3.8 |

So the typical reading pays 0.7 ms, and the slowest 1% pay 0.3 ms.

## As it stands

With [packed segments](packed-segments.md) and checkpoints at 1,000 pages, 6d56762f against dbc05cda, measured in the same way:

| | µs a reading | bytes written | p99, ms | p99, one killed |
|---|---|---|---|---|
| `6 12400`, before | 183 to 202 | 6,100 to 6,220 | 3.4 to 3.6 | 3.4 to 3.8 |
| now | 143 to 157 | 3,200 to 3,230 | 3.5 to 3.9 | 3.6 to 3.9 |
| `3 62500`, before | 44 to 45 | 1,420 to 1,480 | 3.0 to 3.7 | 4.5 to 5.7 |
| now | 45 to 47 | 1,110 to 1,140 | 4.2 to 5.2 | 7.2 to 8.0 |

So at ten times Marrowind's rate for each gateway, the slowest readings are worse off, by 1.4 ms and by 3 ms with one killed.

## What lost

- **Batches of up to 128 readings, with a checkpoint every 4,000 small pages.** At `3 62500` that cost 32 µs in place of 45, but p99 rose from 3.2 to 5.7 ms, and from 5 to 11.7 ms with one killed.
  With pages of 4 KiB the last figure was 7.1 ms. So most of it comes with small pages, probably since a checkpoint then copies four times as many, and two gateways have no third disk to hide that pause.
  Batches stay at 16 readings, and checkpoints at SQLite's 1,000 pages.
- **Twice the gap while the disks are behind** (ea15db5c, undone by f6334125). In the [complex's benchmark](complex-benchmark.md), with all of the above, p99 was 16.5 to 19.5 ms against 18.3 to 24.
  But the host took more time from the old build's runs, and the two runs that lost as much gave 17.9 and 18.3. Sixty gateways on one disk are bound by that disk.

## The floor

The aims were 100 µs and 2,000 bytes. A disk takes no less than a block of 4 KiB for a sync, and six disks that sync every 2 ms write 990 bytes for each of 12,400 readings a second.
SQLite's log makes that about two blocks, since a page with its header straddles one, and its checkpoints write each row again. The wake-ups of one batch cost 80 to 100 µs a reading by themselves.
A gap of 4 ms met both aims in an earlier trial, and took p99 to between 6 and 7 ms. The delay matters more.
