# Packing closed segments

A stored reading took 27 bytes in an alarm and 36 on a quiet Marrowind, and the index of flows and SQLite added 4 more. So 16 GiB held 2.7 of the seven days that are the default. A small plant, whose readings have a batch each, took 55.
Only 4 or 5 of those bytes are the payload. The rest are numbers that follow from the flow's last row, and each batch's head.

## Options

| option | verdict |
|---|---|
| Deflate each column of a segment, in the log's order | A study's script gave 9.2 bytes on made-up rows. Not built: one flow's history would inflate every row, where the index had read a hundredth of them |
| A table of packs beside `entries` | Not built. Every read, trim and backup would span two tables, and an old store on a full disk could not be given the table |
| **A pack in `entries`, at its segment's last position, with its rows by flow** | **Kept.** One statement's scan meets either the entries or their pack. A trim is the same `DELETE`. A backup that goes by position misses nothing that is packed meanwhile, and the schema is as it was |

Each number is stored as its difference from a guess, in an Exp-Golomb code whose order adapts. A group of about 512 rows can be decoded alone, so a pack is its own index, and `flow_index` went with its work in every write.
We wrote the coder, in 100 lines, since a general one needs long columns to pay for its tables, and a quiet flow has only 1 to 14 rows in a segment.

**Packing can't change a row.** A pack is unpacked and compared with its entries, byte for byte, before it is used. What fails that, such as a torn entry, stays as it is. So the gateway's repair, scrubbing and warnings see the entries that they saw before.
It is made on the reading thread, in 5 to 7 ms, and shares the next write's transaction, so it needs no sync of its own and a crash leaves either form. A test kills the process halfway through each write to the files.

## Bytes a row

Marrowind's rows are one gateway's in a simulated `alarm`, at 48 to 60 s and 63 to 75 s. A scenario's payloads are random, so they were replaced as each line says.

| rows | before | packed |
|---|---|---|
| Marrowind, quiet and in alarm, a float with noise of 0.1% | 36.1, 27.9 | 9.3, 8.5 |
| with noise of 1% | the same | 9.7, 8.9 |
| with a constant value | the same | 7.8, 6.8 |
| with five random bytes | the same | 12.3, 11.6 |
| with noise of 0.2%, 20 units and 100 ranges | 46.1, 38.0 | 11.0, 9.6 |
| the same, with a range of its own for every flow | the same | 15.2, 12.7 |
| `marrowind-1000` live, four random bytes | 39.3 | 11.8 |
| the plant of `init` live, with commands and an audit trail | 55.1 | 10.3 |
| `fill_store`, whose times and values are random; in the file | 26.7; 31.2 | 11.5; 11.6 |

The first four lines and the live ones were measured while each group listed its own codes, texts and labels. We had guessed that labels would then cost 2 bytes a row, and with a range for every flow they cost 5.5. One list for the pack helps wherever flows share a range.
What is left is noise, by our estimate: 2 bytes of delay, 1.3 of the sample's time, 1 for the row's place in its batch, and 2 to 3 of the value. Times rounded to 1 ms would save 2, but a batch must stay the same on every disk.

## Speed

`tools/time_history.py`, with 2.3 million rows on each of three gateways. These are the ranges of three alternating runs on 6 idle cores of a shared machine, against d484781b.

| seconds | before | packed |
|---|---|---|
| export, as CSV | 3.60 to 3.86 | 3.51 to 4.29 |
| export, as JSON | 3.38 to 4.46 | 3.83 to 4.94 |
| a scan for changes of status | 0.63 to 0.75 | 0.67 to 0.88 |
| one flow of 19 readings a second | 0.25 to 0.27 | 0.19 to 0.23 |
| one flow of one reading a second | 0.14 to 0.16 | 0.16 to 0.17 |
| backup, of 211 and 80 MiB | 4.9 to 7.3 | 3.5 to 5.0 |
| refilling an empty disk | 2.07 to 2.13 | 2.09 to 2.13 |

The client bounds an export. Reading a whole segment takes the reading thread 1.9 ms, where it took 0.45. That first made the scan 37% slower, in one run, since the scanner rested after each segment and only then began the next read. The read now counts as rest.
A slow flow is a little slower, because SQLite reads all of a pack's 100 pages for it, in 0.15 ms. Inlining the bit reader gained nothing that we could measure.

### While readings come

`gateway_load 3 62500 4` packs about six segments a second on each gateway. One build of 98324c6b's store ran in turn with packing and the small pages each switched off, three times, on an idle machine of 32 cores.

| pages | packing | p99, ms | p99 with one killed, ms | µs a reading | bytes written a reading |
|---|---|---|---|---|---|
| 4 KiB | no | 3.3 to 4.2 | 4.7 to 7.2 | 42 to 43 | 1,280 |
| 4 KiB | yes | 4.0 to 4.7 | 5.2 to 6.1 | 45 | 1,330 |
| 1 KiB | no | 3.3 to 4.6 | 4.9 to 5.5 | 44 | 1,000 |
| **1 KiB** | **yes** | 4.1 to 4.7 | 6.4 to 7.3 | 45 to 46 | 1,110 |

So packing adds about 0.5 ms to the p99 at five times Marrowind's alarm, and 1.5 ms while only two disks are left, since each sync then counts.
An earlier comparison with the commit before gave 8 to 18 ms against 3 to 11. Its machine waited 18 to 48 s for its host's processors in each packed run, and 0 to 141 s in the others, so we repeated it as above.
In its calmer runs of `6 12400` the p99 was 3.6 and 3.9 ms packed, and 3.6 before.

## What it costs

- A damaged page costs its disk a whole segment, where it cost a few batches. Peers send it again.
- A full store has 3.5 times the segments, and each has a note in memory. With 240,000 a start takes 0.7 s and about 240 MB, where 65,000 took 0.2 s and 70 MB. `restart` serves on meanwhile.
- Until an earlier release's store is packed, which takes half an hour for 16 GiB, one flow's history reads its older segments whole. A gateway packs only while it writes.
- The simulator's disks don't pack, so the swarm does not cover it.

## The trial

A model that had not written it upgraded a store of 1.2 million rows and killed the gateways 14 times. It then wiped one disk, zeroed blocks of another, and restored a backup taken meanwhile. The export and one flow's history stayed the same to the byte.
It could not tell whether a kill had hit a pack. It pointed out that no test packed on a full disk, and one now does.

The pack's tests also ran once under AddressSanitizer and UBSan, with 3,000 packs that were garbled and given right checksums. That found nothing.
