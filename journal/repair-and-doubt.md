# Repair, and knowing what may be missing

## Problem

A disk can come back empty, 30 s old, torn or full, and a peer can vanish with writes in flight. Its copies must be made
again, newest first, with memory that does not grow with the run. History must say when it may be incomplete.

## Options

1. **Record where each batch went,** and send again all that was shared with a lost peer. That is a second write for each
   batch, a record that is itself lost or old, and a separate path for each kind of fault.
2. **Compare hashes of time ranges.** The gateways hold different subsets by design, so ranges never match.
3. **Number each gateway's batches, and exchange the runs of numbers that each disk holds.** A stream without gaps takes
   a few bytes, and every fault looks the same: some numbers are missing.

Only the third was built. The holder offers and the receiver fetches, so the holder's own view of who works decides
where copies go, and the receiver sets the pace and fetches nothing twice.

Streams are named by a random number drawn at each start, not by the boot counter. A replaced machine starts its counter
again, and its new batches would have been taken for old ones that the peers already had.

## What went wrong

- The store could first trim only its beginning. Repair writes newest first, so on a refilled disk the beginning is the
  newest of the past, and a size limit would have dropped just that. It now trims any range, oldest by time.
- A gateway first caught up with its four neighbours in the ring only, and fetched only from peers that it pinged. A
  partition can leave a reading on two gateways that are far apart. After one of them lost its disk, the last copy would
  never have been fetched, and history would have called itself complete. Plants of three to eight gateways under random
  faults did not show this; reading the code did. Catching up now takes an offer from every gateway.

## False alarms that were kept

Two gateways that were simply off together are reported as a possible loss for that time. In the fault swarm, which often
cuts the power of several gateways, about one history answer in seven carried that warning, though only 7% of trials
lost two disks.

A peer could vouch that a disk ends where it last heard from it. But it can't tell a death from a partition: a partition
followed 30 s later by two old disks looks just like a clean power cut. And when all gateways lose power, no witness is
left. A wrong "complete" is worse than a needless warning, so the warning stays, and it names the span and both causes.
A controller that remembered the last batch it was given could settle most cases; that was not built. `PowerCut.KnownIssue*` show the needless warning, for that time and for [earlier commands](bugs/late-rows-lost-without-warning.md).

A clean stop needs no witness. A mark on the disk alone would not do, because a backup taken then carries the mark too. So the
mark holds the boot count, which is never put back, and counts only if no start has raised it since.

## Details that the manual leaves out

At Marrowind's rates, the last 10 minutes are repaired within 10 s unless a sync takes over 10 ms. Once an answer of history is complete, a slow gateway is not waited for.
