# Receipts without their payloads

## The problem

A receipt repeated its command's payload, so that any gateway could store it. On skids, receipts were most of the bits that go up, and on a lone radio a sixth.
An oracle that delivered them without air gained 7.6 points of share on lossy skids, and with one radio a gateway.

A **bare** receipt leaves the payload out. A bundle of three for commands of 5 bytes has a body of 4 bytes, for 18. Long commands can now be answered in threes too.

## Who knows the payload

15 to 19% of a skid's receipts come to another gateway than the one that carried their command. So the carrier's memory alone will not do.

| option | result |
|---|---|
| The mesh keeps its own table of commands, and sends each to every peer | A rough patch did that. It is a second memory beside [`CarriedCommands`](carried-commands.md), is empty after a restart, and costs a message for each command and gateway |
| A gateway that lacks the command passes the receipt to its peers | Not built. The receipt's age would have to cross the wire, and up to three gateways would store it |
| **`CarriedCommands` answers, and a gateway that lacks the command asks its peers** | Chosen. The carrier and two peers already have each command before it goes on the air, and find it on their disks after a restart. The receipt waits where it is, with its own clock, and counts as a sign of life at once |

## Never another payload

Terms give each serial to one controller, but gateways that have lost their disks can grant a term twice. A gateway would then put one controller's payload into the receipt for the other's command.

| option | bits | result |
|---|---|---|
| No check, as in the rough patch | 8 for a count | Can confirm a command that was never obeyed |
| The tag covers the payloads, which do not travel | 0 | Not built. A gateway that has to ask could not part a merged tag, and would lose the whole frame |
| **A CRC-16 of a message's payloads** | 16 | Chosen. It finds every difference within 16 bits, and misses one other in 65,536. That takes a term that was granted twice as well |

If the check fails, the gateway asks its peers for other commands with that serial. The check is enciphered, since it would betray a setpoint.

## When a receipt is whole

A carrier that is cut off sends its copies to nobody, and a receipt that strays to another gateway can't be completed there.
If its controller still hears the other gateways, it moves to them, and writes the command's row itself.
If the controller is cut off too, its commands say so from 700 ms on. The valve then sends whole receipts, and repeats the last ones whole.
At first, every command in doubt had a whole receipt and whole repeats. That made a congested plant's receipts longest just when air was shortest.

## What each change gains

Points, in paired means of one run on each layout, with 40 s of alarm. A *cut* has 860 devices and two of Marrowind's gateways. These are the layouts that were tuned on.
The runs of the first three rows took the payloads from a table that all gateways shared, in the place of the wire.

| change | sites | share before | share | priority 0 | loops |
|---|---|---|---|---|---|
| Bare receipts, but whole in doubt | eight skids with a tenth of all frames lost | 75.5 | **+5.8 ± 1.7** | +4.0 ± 1.6 | +10 ± 3 |
| | six cuts with one radio | 50.7 | +1.3 | -0.1 | +3 |
| Bare in doubt too | those skids, against the same runs | 75.5 | +6.9 ± 1.6 | +4.3 ± 1.5 | +11 ± 6 |
| That step alone | 15 small plants on one to four channels | 37.4 | +2.5 ± 1.5 | +3.1 ± 1.6 | +4 ± 4 |

In a live run of the pilot, two gateways lost power in turn, one with its disk, and the third was cut off with the controller. All 6,589 commands that valves obeyed had a stored receipt, and no other had one.

## Not kept

| tried | sites | share | why not |
|---|---|---|---|
| Bundles wherever the path is not crowded too, with plans made for bare receipts' size (the commit "Bundle receipts everywhere, and plan for bare ones") | six cuts with one radio | +0.1 ± 0.6, and loops -13 ± 4 | 96% of their commands already met a crowded path. An earlier estimate of 3 more points did not hold |
| Bundles everywhere, with all receipts bare | twelve skids of `any` | +4.6 ± 2.6 against whole receipts | It was not measured apart from bare receipts. Receipts within D fell from 24% to 7% |
| Bundles of five, with plans made for their size | eight lossy skids | about -2, within the noise | A lost bundle is five misses running |
| A shorter serial in commands | not built | about 1% of a lone radio's time (worked out) | A frame of commands has 1.5 of them, so its own overhead is most of its cost |

## What stands in the way

**On a lossy skid, commands are lost, and not receipts.** 1.3% of all messages were promised and lost, and 0.01% were obeyed with no receipt in time. Frames of commands take 37% of the air, and those that go only for receipts 14%.

**With one radio, the gateway's time is full.** On one cut, receipts are now 4% of the bits that reach it. It takes 150 answers a second, which are 73% full, and sends 80 frames of commands.
With polls, turns and acknowledgements that is about 97% of its time (worked out). So fuller answers leave fewer turns, and hops that shed less lose:

| six cuts with one radio | share |
|---|---|
| the first ring counts on up to 20% more room, while nothing is late | -1.7 ± 0.6 |
| and the other hops on 10% more | -4.5 ± 1.0 |
| the other hops count on 8% less | +1.8 ± 0.8, and on a later build -0.6 ± 0.7 |

With [shorter heartbeats](mesh-heartbeats.md) too, those cuts have 57.9. More needs less overhead in each exchange, such as an acknowledgement that rides in the next poll.

## A lead

On one seed of 360, the valve of `test_long_commands.py` lost two commands running and was marked. Its second relay probed its own next hop in the same window of every cycle, for seconds.
That made it deaf in the only windows that hold a command of 64 bytes, and 26 tries in a row failed. Receipts had no part in it but to draw the runs anew. It is not fixed: probes that vary their window could delay marks.
