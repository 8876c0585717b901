# A `max` of `100%` was 1, and a limit under an unknown heading was ignored

**Found by** a model, from earlier leads.

**Showed:** `check` said nothing of either, so commands passed the intended limit or stopped at 1.
**Cause:** a percentage was always a fraction. A heading counted as a limit only if its other words were on a list of units.
**Fix:** a percentage in `min` or `max` is refused as ambiguous. The list is turned round: any heading with a word such as max, upper or high is refused if a valve has a number under it and the real column is absent, unless it plainly limits something else, such as an age.
**Cost:** some lists that loaded need an edit.
**Test:** `InstrumentColumns.AValvesLimitUnderAnUnknownHeadingIsAMistake` and `EachMistakeHasItsLineAndCause`.
