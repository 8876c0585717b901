# `punctual restart` on a healthy plant marks valves

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** in 2 of 8 restarts on a quiet host at 0.3.0, and 3 of 8 since.
**Cause:** partly traced. Queued commands are not handed on, commands fail while the controller dials again, and the ledger marks even one miss at a high q.
**Fix:** none yet.
**Cost:** None.
**Test:** `KnownIssueOneMissedCommandMayMarkAValveWithAHighQ`.
