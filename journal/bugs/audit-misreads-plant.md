# The packaged audit misread spellings that the manual allows

Found by the files' tester, a model.

**How it showed.** With the role `Gateway`, the direction `Down` or the heading `Priority`, `tools/audit.py` broke rules that `report` found kept, or gave other figures.

**Cause.** It compared headings, keywords and names exactly.

**Fix.** It folds them as the product does, and takes a byte-order mark. It refuses what it does not read: other separators, titles and spreadsheet numbers. Reading the record's `terms.json` would cover all of those, but then
the audit would take the product's word for the plant. No rule has changed. No cost.

**Test.** `tests/record/test_audit_spellings.py`.
