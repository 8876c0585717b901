# Removing the gateway with the longest history dropped that history

**Found by** the tester of real disks, a model.

**Showed.** The other two had a smaller `--keep-gib`. `apply` exited 0, and 104 of 104 early readings were gone.

**Cause.** Batches that a gateway fetched and declined counted as copied.

**Fix.** Offers name the sender's size and age limit. A gateway that declines rows of a leaver which keeps more says so. If all that are offered them do, `apply` stops, and says how to make room or give the rows up. At first it waited, and the fix's tester, a model, showed that a pause of the leaver then passed for consent.

**Cost.** Where disks and not options set the limit, a leaver whose log is under a quarter larger is let go. So is one that falls silent before the others have been through its rows.

**Tests.** `LongestHistory.*`.
