# Removing the gateway with the longest history dropped that history

**Found by** the tester of real disks, a model.

**Showed.** The other two had a smaller `--keep-gib`. `apply` exited 0, and 104 of 104 early readings were gone.

**Cause.** Batches that a gateway fetched and declined counted as copied.

**Fix.** Offers name the sender's size and age limit. A gateway that declines rows of a leaver which keeps more says so. If all that are offered them do, `apply` waits, and says how to make room or give the rows up.

**Cost.** Logs with equal limits trim at slightly different rows, so a leaver whose log is under a quarter larger is not waited for.

**Tests.** `LongestHistory.*`.
