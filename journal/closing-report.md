# How the closing report keeps its rows

## Problem

The report must agree with the audit exactly, on damaged records too, while the simulator offers some 50,000 rows for
each simulated second of an alarm. Marrowind's `shift` has 36.7 million rows, and memory must not grow with the run.

## Options

| option | outcome |
|---|---|
| Keep every row in memory | Not built. At 14 bytes a row, `shift` would take 0.5 GB. |
| Check as rows arrive, in a sliding window | Not built. It can't be exact: a duplicate may come a minute late, disks are read only at the end, and live rows arrive one process at a time. Each check would also need a second form, with its own mistakes. |
| Spool rows by flow to a temporary file, and judge one flow at a time | Chosen. |

Each flow fills a 4 KiB block, and full blocks are chained backwards through one file, so not even an index grows.
The checks then see a whole flow as plain vectors, and read like the promises. `recorder_load` gave 50 ns to take a row
and 49 to 66 ns to judge it, in 20 MB for `alarm` and 23 MB for `shift`. The price is the temporary file, and a verdict
only at the end. Memory still grows with the longest single flow.

## How we know that it agrees

`tests/report` makes a sound record and damages it in 15 ways, many of them one microsecond either side of a limit. With
`PUNCTUAL_DAMAGE_SEEDS=2000`, every count, example and figure was equal in all 2,000 records, and all 15 rules were
broken among them. Shares are rounded through decimal digits, as Python does; scaling by 10,000 rounds some halves the
other way.

## Payloads and live rows

A counter would need memory that survives a restart, and 4 random bytes repeat within 48,000 messages about one time in
four. A keyed permutation of the sending time needs neither.

Each start of a live process writes a file of its own, one `write` for each row. Appending to a file across starts was
rejected because a kill can cut a write short at a page boundary, which would spoil the rows after it. A flow's rows of
one kind all come from one host, so joining the files needs no sort.

## Details that the manual leaves out

A live run's report calls the machine too slow, as does `machine_too_slow` in `summary.json`, if the air lags by 1 ms or a host by 4 ms at the 99th percentile.

The report's `To gateways` and `To devices` lines say what became of each unicast frame at the radio that it was for:

| fate | the receiver |
|---|---|
| `succeeded` | got it, and the sender got the acknowledgement |
| `receiver_off`, `receiver_sending`, `receiver_turning`, `other_channel` | could not hear its first bit |
| `locked_on_other` | was busy with an earlier frame, perhaps another's |
| `too_weak`, `bit_errors` | did not lock onto it, or lost it to noise and interference |
| `receiver_left` | locked onto it, then retuned or began to send |
| `dropped` | lost it to a `loss` event, a measured link's ratio, or full buffers |
| `ack_lost` | got it, but the sender did not learn so |
