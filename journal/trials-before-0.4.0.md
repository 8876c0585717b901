# Trials of the last changes before 0.4.0

A model that had written none of them used each change with faults. It found no loss and no wrong answer. One [regression](eased-tests-third-reading.md#a-doubt-that-fed-itself) came to light by reading a test instead.

## Dead relays, shared syncs and bundles of receipts

The pilot ran live at 964fd8ae, with two radios a gateway and four cores. For 65 s its pressure sensors sent every 50 ms, and its valves were commanded every 100 ms. Each row is one run, and the audit passed each.

| subject | faults | share, and priority 0's | in the simulator |
|---|---|---|---|
| [Dead relays](mesh-dead-relays.md) | The two busiest relays die, two more are off for 20 s, and a fifth freezes for 6 s | 0.983, 0.963 | 0.997, 0.999 |
| [Shared syncs](shared-syncs.md) | Two clocks step by an odd number of milliseconds. One disk takes 30 ms, one gateway freezes, one returns with an empty disk, and the wire splits | 0.888, 0.917 | 0.915, 0.853 |
| [Receipts](receipts-that-were-lost.md) | 15% of all frames are lost, then 30% at the gateways, then 2% are damaged. Three valves restart and three freeze | 0.979, 0.929 | 0.994, 0.963 |

No promised message lacked only its receipt. Even in these runs the hosts were a little late: 4.6 to 5.6 ms at the 99th percentile, against a limit of 4.
The pilot's gateways may not have been busy enough to share syncs throughout, which was not measured. A killed process also loses nothing that it has written, so these runs say nothing of a real power cut.

Five earlier runs shared their cores with other work, and their hosts were 16 to 127 ms late. They carried 0.00 to 0.35, marked the rest and kept all four promises. In four, senders fell behind, so the record was incomplete.

## Sparkplug B through a broker's outages

Two plants had readings every 20 ms, 200 ms and 2 s. Each went through eight outages of mosquitto, and the host's rows were compared with history after each.

| outage | missing | repeated |
|---|---|---|
| killed for 6 s; killed four times running; killed again as the bridge is born; killed with two gateways | 0 | 0 |
| frozen for 3 s, or for 15 s | 0 | 0 |
| stopped in order | 0 | 1 and 5 rows |
| killed, and the bridge too | 0 | 37 and 46 rows, or under a second's |

That is 0 missing of about 20,000 rows. The repeats are those that [the manual](../docs/integration.md#sparkplug-b) states, and `test_sparkplug.py` limits them.

## Forgotten fail-safe actions

Three live plants of two valves each went through eight faults: frozen gateways, a frozen air, blackouts, two dead gateways, a dead controller and flickering power, each with a valve's restart.
The valves' own logs had 78 actions, and history lacked 27. For each of those it warned, whether asked for the valve, for actions alone or for the whole plant, and for a span of 100 ms.
It invented none, and gave no warning for 24 calm spans or for four restarts with nothing to report. A damaged note was not tried.

## The mesh's last rules

These were simulated on drawn plants of 40 or 80 devices, with 1, 2 or 8 radios a gateway, an alarm, and loss, dead relays, interference, a split or a gateway's death. No promise broke.

| change | plants | share | loops held |
|---|---|---|---|
| Power and backoff by a link's usual loss, with less slack for relays' commands | 36 | -0.007 ± 0.004 | -0.030 ± 0.017 |
| The repairs of patches, packing and hop keys | 24 | 0.000 | 0.000 |

The slack was given back afterwards, and the first row was not measured again. These plants are lightly loaded, so they show a rule's cost and not its gain.
