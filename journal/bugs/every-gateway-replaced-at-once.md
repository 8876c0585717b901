# With every gateway replaced at once, an empty history was called whole

**Fixed** by [store ids](../store-ids.md), with the test `EveryGateway.OnANewMachineIsReportedThoughTheControllerHasRestartedToo`. With no client's folder left either, it is [a limit of the fault model](../../docs/promises.md#the-fault-model). The rest of this page is from before that.

**Found by** the developers, models, as a known issue of [the design](../trusting-a-disk.md).

**Showed:** two new machines in place of a plant's only gateways confirmed each other, and answers had no warning. So did folders that were all rolled back in place.
**Cause:** only gateways were asked about a gateway's earlier lives.
**Fix:** a pulse names the gateway's life, and a controller gives the last that it knew in each `Hello`. A gateway that seemed to lack nothing, and whose disk does not list that life, asks every peer again.
If none knows of a life that it lacks, it puts all of its past on record as a possible loss. Only a client with the right to command counts.
**Cost:** 9 bytes in a pulse. A controller that is cut off while a gateway restarts, loses its disk and is restarted again causes a needless warning.
**Still open:** if no controller runs through the replacement either, the gateways' folders are the very ones of a first start. Two other signs were weighed on paper, and both would warn in a sound plant:
the time since provisioning, and devices that have been sending for longer than any gateway has run. `punctual run` does tell, by the boot counts that it keeps outside the state folder.
**Tests:** `RolledBackTogether.KnownIssue*`, expected to fail, `EveryGateway.*`, of which `OnANewMachineIsReportedThoughTheControllerHasRestartedTooKnownIssue` is expected to fail, and `HistoryTest.AGatewayIsToldTheLastLifeThatItNamed`.

A client that has restarted is [now a witness too](restarted-client-is-no-witness.md).
