# Letter case counted in names with accents

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** `Kühler` and `KÜHLER` were two loops, and could be two flows.
**Cause:** names were compared by `folded`, which knows only ASCII.
**Fix:** `NameIndex` also finds a name in the capitals of the C library's UTF-8 locale. utf8proc was tried first, and also joined accents that are encoded apart, but programs that link the client's libraries by name no longer linked. `folded` stays, since keys and saved numbers derive from it, so lists in force that have such twins go on working.
**Cost:** files with twin flows or devices are now refused. To respell a running flow or device in such a letter is still a renaming, and `apply` shows it as one.
**Test:** `HiddenRows.LetterCaseDoesNotSplit*`, `HiddenRows.TwoFlowsMustDiffer*`.
