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
