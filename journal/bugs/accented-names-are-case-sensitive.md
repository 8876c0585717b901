# Letter case counts in names with accents

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** `Kühler` and `KÜHLER` are two loops.
**Cause:** `folded` folds only ASCII.
**Fix:** none yet. A flow's key and the saved numbering are derived from the folded name, so those must keep the old folding, and plants that have such twins must go on working.
**Cost:** None.
**Test:** `HiddenRows.KnownIssueLetterCaseSplitsALoopWhoseNameHasAnAccent`.
