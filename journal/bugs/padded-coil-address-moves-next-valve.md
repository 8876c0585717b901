# A coil's address with leading zeros opened the next valve

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** with a `table` column, coil `00001` was served at 0, and a write to coil 1 opened the valve of `00002`.
**Cause:** leading zeros were taken to prove a reference number, though people pad addresses that count from 0 too.
**Fix:** with a table, any address that is valid both ways is refused, with both cures. Counting from 0 instead would have moved the coils of maps that work today.
**Cost:** such a map needs an edit at the upgrade.
**Test:** `UserMap.NamesTheLineAndCauseOfEachMistake`.
