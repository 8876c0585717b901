# `history` of many flows is slow, but neither hangs nor errs

The command asks for one flow after another, and for each a gateway reads all that its index does not yet cover: up to 16,384 entries. So the time grows with the flows times those entries.
We suspected that it held up the gateways' loops, or timed out into a short answer. Three gateways at 2101d58, on a busy machine, one run each, with a sensor of 50 ms beside it:

| Flows | `--kind status` took | Rows missing or invented | The sensor's readings meanwhile | Longest gap between them |
|---|---|---|---|---|
| 2,602 | 17 s | 0 | 338 of 338 | 68 ms |
| 20,002 | 346 s | 0 | 6,929 of 6,929 | 66 ms |

Both exited 0, and no gateway changed its state. A gateway takes one segment at a time into its loop. Nothing was changed. One request for all flows would be the cure for the time, and [has since been made](history-export.md).
