# A sensor that got its previous file back lost every reading

**Found by** a tester of field devices, a model.

**Showed:** after one change of its deadline, and the mark blamed its power.
**Cause:** a gateway forgot former deadlines once it had heard the new one, to keep a forger's odds low.
**Fix:** it keeps them. The [ration of guesses](K32-further-guesses.md) holds the odds.
**Cost:** None.
**Test:** `ChangedLists.ASensorIsHeardWithItsFormerDeadline*`.
