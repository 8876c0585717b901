# Renewals and changed terms improved a forger's odds

**Found by** a model that compared the manual with the journal.

**Showed:** up to 32 seals were tried on each forged reading, and each renewal gave 65,536 guesses at merged tags.
**Cause:** each alternative was added by itself, and nothing limited their sum.
**Fix:** `GuessRation` holds all wrong guesses to the pace that the manual states.
**Cost:** during a flood of forgeries and for 4 s after it, a device that changes its key or terms is not heard, and a valve may refuse a command that expires near the start of a step.
**Test:** `RenewedKeys.LeaveAForger*` and `RenewedKeys.AFloodOfForgeries*`. The earlier test asked that only one merged tag fit a frame, which true frames with mixed keys rule out.
