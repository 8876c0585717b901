# A misspelt fail-safe, watchdog or values column was ignored

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** `failsafe_value`, `wachdog_ms` and five more gave "no mistakes". So did `Loop No.`, `Period min (ms)` and a map's `unitid`.
**Cause:** the spelling check was off for the newer columns until one of them was spelt right.
**Fix:** the check is always on. The few headings that are also ordinary words (`Valve`, `Value`, `Watchdog`, `Fail safe`) are judged by their cells: they are refused if a cell would make sense in the column that they resemble. Refusing those outright would have stopped sound lists for nothing. `Unit` stays the user's own in a list without the newer columns, since plants number their process units so, and only a label is at stake.
**Cost:** some lists that loaded need an edit.
**Test:** `InstrumentColumns.AMisspeltHeadingIsAMistakeThoughItIsTheFirstOfThem`.
