# Nothing refused a device with more flows than fit its memory (partly open)

Known from [the first measurement](../receive-windows.md#memory), and measured again by a model. A device that relays nothing holds, in KiB:

| flows | 1 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|
| sensors | 26 | 44 | 67 | 102 | 160 |
| valves | 27 | 55 | 84 | 140 | 240 |

A valve takes about 1.6 KiB: 0.85 for its state, 0.25 for its key, and the rest for receipts and the simulated application. Trimming all that could be trimmed would give
a crowd's relay with 64 valves about 140 KiB in the place of 177, by an estimate from those sizes, so it was not built.

**Fix.** Every command refuses a device with over 128 flows, counting a valve's twice. `check` also finds each device that is the only way to others, counting any signal
that a radio could lock onto as a way round. It names one that has over 1,023 valves behind it, or a full table of neighbours and over 16 valves of its own.
`run` and `sim` take those, since their hosts have the room, and a released plant must start. A limit of 16 for every device would refuse many that fit well.

**Still open.** The scheduler does not know of memory, so it may make such a device a busy relay where there is another way, or only a weak one. The search is left out above 3,000 devices.

**Tests.** `test_check_command.py`. `DeviceMemory.KnownIssue*` shows what is left.
