# The old name of a renamed flow gave another flow's history

**Found by** a tester, a model, on the real programs.

**Showed:** a plant of 0.3.0 had `Kühler` and `KÜHLER`, and renamed the second for the upgrade. `history KÜHLER` then printed the first one's rows, and exited with 0.
**Cause:** listed names were tried before removed ones, and in any case of their letters. `send`, `watch` and the libraries would have taken the other flow too, and loops and devices were alike.
**Fix:** the case of a letter with an accent is overlooked only if no flow, loop or device has ever had the name as it is written.
**Cost:** none.
**Test:** `ChangingLoops.ARemovedNameIsNotTakenForOneThatDiffersInAnAccentsCase`.
