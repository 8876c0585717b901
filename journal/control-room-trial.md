# A trial of rights, backups, OPC UA and a complex

The tester was a model that had written none of them, and had read only the manual. It unpacked the Debian package of d484781b outside the checkout, and used the plant of `init` on a busy machine.

## What was tried

| part | steps | result |
|---|---|---|
| OPC UA writes | node-opcua-client, signed and encrypted, as three callers: `--command --only`, `--command --until`, and no credential | Each wrote only what it might, and history and the audit trail named it. A second caller got `BadResourceUnavailable` for a valve in use |
| the same, with faults | five writes a second, while two gateways were killed in turn and one was frozen for 15 s | One of 110 writes got `BadNoCommunication`. A subscriber saw one stale value in 308 |
| the same, with changes | a valve was added to the caller's loop, and then moved out of it | It could be written without a restart, and was denied from the second write after the move |
| backup | with a gateway frozen, and just after one was killed | All three stores, since a local store is read from its file |
| restore | as a drill beside the plant; onto the running plant; after the plant's and state folders were moved away, with a gateway killed 6 s after the start | All 1,115 earlier rows were back both times. The running plant was refused. A revocation from after the backup held |
| a complex | two areas from `docs/complex.md`: `check`, `sim`, `run`, `watch`, `send`, `credential`, `history` | All as written. No fault was played here |

## What it found

| finding | cure |
|---|---|
| **A revoked caller went on reading** over OPC UA, under the server's own credential, and its writes were called `BadNoCommunication` | The server keeps a connection with each present caller's credential, and ends the session when the gateways say that it is revoked or has ended. That costs a stream of readings for each such caller. Asking anew every few seconds would cost handshakes and the lists each time |
| A caller that tried within a second of being trusted was refused, and **its certificate came back among the rejected.** The tester's next `mv rejected/*` put it beside another caller's | An unknown certificate makes the server read the folder again |
| `backup` refused a complex | `backup` and `restore` run side by side on the areas. No instant is common to them, and no promise needs one |
| The audit trail went with the readings, which on Marrowind was after 2.7 days | See below |

Left as they are: a caller with `--only` still reads all that the server does, as the manual says. HistoryRead calls a reading `Uncertain` that was `Good` live, unless a controller had its flow admitted.
A backup syncs each device's file by itself, which for Marrowind's 2,600 took 4 s and 32 s in two runs on a busy disk.

## A longer life for the audit trail

| option | verdict |
|---|---|
| Write a trimmed segment's audit rows again as a new batch | Not built. They would be repaired like any rows, but each of three disks would do it every week, and a segment with old times is read by every scan of that time |
| A second log, with its own retention and repair | Not built. Holdings, offers and the warnings of loss all assume one log |
| **A note for each row, on each disk that gets it** | **Kept.** It shares the row's sync, and backups and a replaced store keep notes already. Each event has a quota of 20,000, so refusals displace only refusals |

A new disk gets only the rows within retention, so older ones lose a copy with each lost disk. History already warns of any time past retention, and that stays true. Exchanging the notes between gateways would close the gap.
On a live plant with a limit of 1 MiB, whose gateways were then all killed, an issue and a revocation were still there when the readings of the next 70 s had gone.

## OPC UA on a live alarm

`marrowind-1000` played `alarm` on 12 shared cores, with its devices in 12 processes. Its sensors were `int32`, so that a scenario's random payloads are values. One signed and encrypted client subscribed to all 924, with queues of 50. This is one run.

| | readings a second, at the client | server's cores | age of a `Good` value at the client, median and p99 |
|---|---|---|---|
| quiet | 950 | 0.23 | 0.14 s, 0.42 s |
| the alarm's first minute | 3,500 to 4,100 | 0.33 to 0.40 | 0.13 s, 0.31 to 0.42 s |

The gateways acknowledged 3,900 to 4,400 readings and receipts a second, of which up to 280 were receipts. The server took 160 MB. In one stretch of 10 s, 107 values had the overflow bit.
The ages include the mesh, where some deadlines are 1 s. A reading costs about twice what [made-up ones](opc-ua.md#speed) did, so Marrowind's 11,700 a second would take about 0.8 of the server's one core. That was not run.

The machine was too busy for the plant, whose promised share was 0.53. On 6 cores it never got through its survey, with 2, 10 or 994 processes for the devices.

## Trials of other features

The same model tried Sparkplug B with mosquitto and npm's sparkplug-payload, while the broker, bridge, host and gateways were killed and frozen. No serial of a lasting flow was missing.
It found that a flow which was removed while the bridge was off lost its last 19 rows, and that two bridges could share one place file. Both were mended, and tried again.
It then tried `send --hold`, `watch --metrics` and `punctual.Device`, and found only misleading messages.
