# A renaming that was undone put a loss of all history on record

**Fixed** by [store ids](../store-ids.md). The tests are `Departures.OfTwoGatewaysThatNeverRanAreNoLoss` and `Relisted.InItsFirstLifeIsNoLossIfItNeverLeft`. The rest of this page is from before that.

**Found by** the operator's tester, a model.

**Showed:** `provision` with GW-3 renamed GW-9, and again with the name put back. No gateway ever left, but `history` exited 1 for good.
**Cause:** each `provision` adds a departure, and two that are open at once are a possible loss.
**Fix:** a gateway settles its own departure once it is whole, if its disk had rows before it learnt of it. Being listed again is not enough, since a new machine may bear the name. So an empty disk notes the departures that came before it.
**Cost:** a note.
**Left then:** two gateways that are renamed before the plant has ever run. The folders and disks are then just as if those two had run alone on other machines and been taken away, which is a real loss. Only the operator can tell. Provisioning into a new state folder avoids it.
**Tests:** `UndoneDeparture.*`. `Departures.KnownIssueOfTwoGatewaysThatNeverRanAreALoss` is expected to fail.

**Also left,** as a tester of this fix, a model, showed: a gateway takes any departure of its own for one from before its disk, all through a life that began with that disk empty. `Relisted.KnownIssue*` shows it.

**Tried, and not kept:** ending that once the gateway is whole. It cures that test, but hides a real loss. Let two gateways run alone, be taken out, and be put back on new machines, which no peer knows from the old ones.
If all start from folders from before that, they are whole before they learn of the departures, and would then settle them. `Departures.ThatNewMachinesLearnOfLateAreStillALoss` fails with that cure.
The gateways see the same in both cases: a departure does not say which disk left. That would take a change of the wire and of the stored lists.
