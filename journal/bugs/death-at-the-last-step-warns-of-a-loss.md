# A gateway that dies as another goes off the lists leaves a loss on record

**Fixed** by releasing a leaver's disk before it goes off the lists, with the test `Handover.LeavesNoLossIfThatDiskDiesBeforeItHasTheLists`. The rest of this page is from before that.

**Found by** `StagesAndFaults`, once it also played the moment after the last step, a third gateway that joins two, and a fault at each gateway.
With `PUNCTUAL_EVERY_GATEWAY=1` that is 348 cases. The other 345 pass.

**Showed.** One gateway of four is removed, and another dies for good before it has saved the last lists. No row is lost, but history warns of a possible loss.

**Cause.** To the two that are left, the dead one [might have been cut off with the leaver](disk-lost-after-removal-taints-history.md), and have stored rows on those two disks alone.

**Fix.** None yet. The leaver could say that it has taken no row since it was level, if it were still heard once it is off the lists.

**Cost.** None, since nothing was changed.

**Test.** `KnownIssueAGatewayThatDiesAsAnotherGoesOffTheListsLeavesALossOnRecord`.
