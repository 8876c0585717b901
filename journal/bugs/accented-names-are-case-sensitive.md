# Letter case counted in names with accents

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** `Kühler` and `KÜHLER` were two loops, and could be two flows.
**Cause:** names were compared by `folded`, which knows only ASCII.
**Fix:** `NameIndex` also finds a name by Unicode's case folding and composition, from utf8proc. `folded` stays, since keys and saved numbers derive from it, so lists in force that have such twins go on working.
**Cost:** one more library. Files with twin flows or devices are now refused. To respell a running flow or device in such a letter is still a renaming, and `apply` shows it as one.
**Test:** `HiddenRows.NeitherLetterCaseNorEncoding*`, `HiddenRows.TwoFlowsMustDiffer*`.
