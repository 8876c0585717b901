# Telling a plant's lists apart

**The problem.** Everything compared version numbers. A state folder from a backup, or one that knew nothing of a controller's `propose`, gave
out a version and numbers that were in use. Six finds came from that, and in the worst one valve obeyed another's commands.

**Options.** None was measured: they differ in what they can know.

| option | verdict |
|---|---|
| Compare a checksum as well | It ends "in force" for lists that were never sent. It can't say which list is right, nor protect a number whose name has been removed |
| Keep a copy of the numbering outside the state folder | Kept, but it is lost with the machine, which is when backups are used |
| Have `provision` ask the gateways | Kept, but they may be off |
| Make every key depend on its device's name | It would change every key in the field. Kept for devices added after the first version, which are the only ones that two copies of a folder can number differently |
| Let the higher version win a clash | It converges, and history then has one sensor's rows under another's name. Refused instead |
| Refuse lists that bring a revoked key back | Two halves of a partition could then each refuse the other for good. The gateway raises that device's key and the version instead |

**Chosen.** A directory carries its past: removed names, their last keys, and the first address whose key has a name in it. It travels
wherever the lists do, so any gateway can rebuild a state folder's numbering, and gateways and clients use one test for a clash (`core/lineage`).
A separate ledger on the gateways would have needed its own note, message and exchange.

A client that meets a clash stops. Following it was rejected, since applications and Modbus masters hold numbers.

**Cost.** `numbering.json` is format 3 and `gateway.setup` format 2; the older ones are read. `propose` can no longer rename a flow or device.

**Left open.** A flow's name is in no key. If a blind `provision` swaps the numbers of two new flows of one device, and that device is given
its file while the gateways report the clash, it takes one flow for the other until `apply` has run.
`RestoredState.KnownIssueOnAnotherMachineGivesAFlowTheNumberAndKeyOfAnotherOfItsDevice` shows that, and is expected to fail.

**Since.** [Going by a majority](lists-by-majority.md) closed what was left here, and names the tests that took the place of the expected failures.
