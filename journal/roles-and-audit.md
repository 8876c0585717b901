# Rights in the certificate, and an audit trail among the readings

## The problem

A model that tried 779c9f2a as a plant's engineer gave a contractor `--command`, the only right there was. That credential took a live loop over, and cut another valve's `max` from 100 to 50.
No history and no log showed the change, the revocation after it, or the refused connection after that. Reading the code showed more: a client chose the name under which history kept its commands.

## Rights

| option | verdict |
|---|---|
| A table of rights at the gateways | Not built. Rights could be edited, but the table would need what revocations needed: a quorum for each change, a lease, and a cure after every restore |
| The end date as the certificate's own | Not built. `renew` issues every certificate anew, and a gateway whose own certificate has expired checks no dates |
| **Roles, names and an end in the certificate's subject** | **Kept.** Renewal copies the subject. A limited certificate says `reader`, so an earlier release gives it too little and never too much. Existing ones say `commander`, and keep all |

**A limited client is sent a smaller plant.** Otherwise each command and bridge would have had to leave out the flows that it may not see, or show them as silent. Now `watch`, `history`, Modbus, MQTT and Python need no line for it,
and a flow that leaves a loop looks like one that was removed. The gateway filters values too. It does not hide devices' names, links or other flows' states.

**Taking over is more than one message.** A client can also end a holder's charge with a command, a claim or a checkpoint of a later term, by saying that it holds one, or by giving the holder's number as its own. `AccessControl` refuses them all
while a working controller has the valve. But a standby must need no such right, so "working" is narrow:

- the holder is running by `OwnerBook`'s rule,
- its last claim did not say that it has no way to the valve, and
- enough gateways hear it to meet every majority. Without this rule, a gateway that still heard an old holder refused the commands of the standby that the majority had chosen.

An interest that is not allowed yet is held back and looked at again ten times a second, since a controller says it only once. So where the gateways disagree, the standby wins and the trail shows it.

To check that, the simulator's controllers were once given only `--command`. Of 25 stories of standbys and splits, only the two that call `take_over` failed. Of 11 swarm seeds with a standby, nine gave the same report, and one nearly the same.
In seed 1 the timing shifted by microseconds in a double split, and a replaced sensor then stayed silent. Its cause was not found.

## The trail

Entries are history rows of a new kind under a flow number that nobody has, so they share the two disks, the repair and the warnings. The store's format did not change: gateways already kept rows of unknown kinds.

| question | answer |
|---|---|
| Who writes a change of the lists? | The gateway that a client, an administrator or its folder gave it to, since only that one knows the author. It sends the rows before it tells its peers of the lists, on the same links. `WheneverItsGatewayIsLostAChangeThatLivesOnHasItsEntry` cuts its power at each 100 µs |
| How do three gateways' rows of one deed become one? | The serial is a digest of the deed. Rows are merged only if they also say the same, so a client that finds a collision hides nothing |
| What does a flood cost? | At most 21 rows a minute for each credential at each gateway, and one count for all callers without one. 30,000 refusals in the test make 11 rows whose counts add up. Refusals wait for the disks in a queue of their own |
| What of refusals that never reach a gateway? | `send` knows from its certificate that it may not, and the Modbus server refuses strangers itself. Both report that, under the same limit. A client that is not ours can leave it out, but then it has asked for nothing |

## Wrong guesses

- **A row for each day's first connection of a commander.** It said little that `charge` and `issue` don't, and six tests failed whose gateways must have written nothing yet. It was taken out.
- **One of those failures was a real fault.** A row that was written before the gateway's first tick shared a segment with the rows of the last start. With the clocks a month back, repair then declined 4,556 of 45,000 readings as too old.
  Rows now wait until the clock has been compared with a peer's, or for 2 s.
- **"A change costs the wires little."** Each gateway that `apply` reaches first writes the whole difference. With 2,000 new devices and six of twelve gateways reached at once, the wires carried 63 times the lists' size, against 24 allowed before. That is kept: the other way is for gateways to wait for each other's rows, and lose the order above.
- **"The last to write a gateway's folder is the author."** A gateway may read `revoked.txt` or new lists from its folder before the administrator's message comes, and so named the folder. Now `--revoke` tells the gateways first, and a gateway names the `apply` that is linked to it.

## The trial

A model that had not written it tried each right on the pilot, a standby with only `--command` under a frozen and a killed controller, and changes while a gateway was frozen or had lost its disk. No row was missing or misdated.
It found one client's repeats counted once by each gateway, and three misleading messages. A caller whom each gateway turns away still makes a row at each.

## What it does not do

- Past retention, the trail is [kept only on the disks that had it](control-room-trial.md#a-longer-life-for-the-audit-trail).
- Whoever has the state folder can give any name, and can issue a credential unrecorded while no gateway is in reach.
- A gateway that was off records a revocation or a change that it finds in its folder when it starts. A query that leaves out the first time then shows the second.
