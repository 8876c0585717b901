# A renaming that was undone put a loss of all history on record (partly open)

**Found by** the operator's tester, a model.

**Showed:** `provision` with GW-3 renamed GW-9, and again with the name put back. No gateway ever left, but `history` exited 1 for good.
**Cause:** each `provision` adds a departure, and two that are open at once are a possible loss.
**Fix:** a gateway settles its own departure once it is whole, if its disk had rows before it learnt of it. Being listed again is not enough, since a new machine may bear the name. So an empty disk notes the departures that came before it.
**Cost:** a note.
**Still open:** two gateways that are renamed before the plant has ever run. The folders and disks are then just as if those two had run alone on other machines and been taken away, which is a real loss. Only the operator can tell. Provisioning into a new state folder avoids it.
**Tests:** `UndoneDeparture.*`. `Departures.KnownIssueOfTwoGatewaysThatNeverRanAreALoss` is expected to fail.

**Also left,** as a tester of this fix, a model, showed: a gateway takes any departure of its own for one from before its disk, all through a life that began with that disk empty. Ending that once it is whole should do, and is not yet tried. `Relisted.KnownIssue*` shows it.
