# The planned mesh's second check from outside

A tester who is a model, and wrote none of the code, repeated [the first check](check-planned-mesh.md) with new seeds, as the planned mesh became the default.
Nothing acknowledged was lost, nothing was handed over late, twice or altered, no window was overdrawn, and no flow missed silently.

One or two plants shared three busy cores. * is two radios a gateway. Only 9715 and 9716 had the valve's mend below.

| check | seeds | broken |
|---|---|---|
| `tools/check_promises.py` | 9711, 9713, 9716* | `stalled` |
| | 9712* | `stalled`, and `not_returned` for one slow sensor |
| | 9714*, 9715 | none |
| the second checker | 9811, 9812*, 9813, 9816, 9817* | none |
| | 9814* | a gateway that died just after refusing a client read `not_ready`, and `lost` only after 2.8 s. Fixed: `RefusingGateway.*` |
| | 9815 | two gateways' first states were not recorded, probably since that checker subscribes after it connects |

## The first check's finds

| trigger | now |
|---|---|
| All gateways lose power, and then one of them again | Remains: no reading for 2.0 to 3.2 s |
| A split wire, or one gateway's return | Of 14 simulated trials, one split still lost readings after 10 s, and none after 30 s |
| Devices start during the survey, or a transmitter is replaced | Mended in the simulator: `PlannedPilot` |
| A device is revoked | Nobody stays silent. With the planning gateway's death, on starved cores, some were for about 30 s |
| A refused, bulky flow | Mended: admitted throughout three runs |

## New finds

- Late hosts cost the planned mesh more. Side by side, under `apply` and `restart` alone, it promised 0.58 and kept none of seven valves. 0.2.0 promised 0.90 and kept five.
  By itself, on another seed and with three gateways in place of five, it promised 0.89 and kept all seven.
- A pardoned valve at its fastest pace was admitted and marked again within microseconds, 33 times in one run. Reading that rule had found it safe. Mended: `PardonedValve`.
- Under a harmless loss of 2%, a slow sensor was promised 94% of the time, because of false `device_silent` marks. Mended: `LostHeartbeats`.
- `renew certificates --days nan` issued certificates that had ended in 1899. Such options now refuse it.
