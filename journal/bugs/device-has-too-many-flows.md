# Nothing refused a device with more flows than fit its memory (partly open)

Known from [the first measurement](../receive-windows.md#memory), and measured again by a model. A device that relays nothing holds, in KiB:

| flows | 1 | 16 | 32 | 64 | 128 |
|---|---|---|---|---|---|
| sensors | 26 | 44 | 67 | 102 | 160 |
| valves | 27 | 55 | 84 | 140 | 240 |

**Fix.** `check` names a device with over 128 flows, counting a valve's twice. Those fit nowhere. `run` and `sim` take them as before, since their hosts have the room, and a released plant must start.

**Still open.** The only relay of a crowd has room for about 16 valves, and the files don't say who will relay. A limit of 16 would refuse devices that fit well.

**Tests.** `test_check_command.py`. `DeviceMemory.KnownIssue*` shows what is left.
