# A plant that went back to its earlier state folder obeyed a revoked client

**Found by** a tester of the fix for rehearsals, a model. That fix caused it.

**Showed:** the state had moved by a copy, and a client was revoked there. From the old folder, the client moved a valve.
**Cause:** every younger folder passed for a rehearsal. The two cases look the same.
**Fix:** revocations and numbers count from every path again. Keys and authorities of a younger folder are still passed over, now with a warning.
**Cost:** a revocation or change that is only rehearsed reaches the original, as in 0.3.0.
**Test:** `AfterARehearsal.ItsRevocationsAndNumbersCountInTheOriginal`, and `AfterARehearsal.KnownIssueThatWasTheRealPlant*` for what is left.
