# The live page shows a time that it did not see as free of faults

**Found by** a tester, a model, in Chromium at 0.3.0.

**Showed:** a gateway that was off while `view` was stopped is shown as working.
**Cause:** a gateway's state lasts until the next change that the observer is told of.
**Fix:** none yet. A pause should begin a spell of `unknown`.
**Cost:** None.
**Test:** `LiveSource.KnownIssueATimeThatItDidNotSeeIsShownAsFreeOfFaults`.
