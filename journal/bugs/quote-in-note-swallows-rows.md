# Quote marks in notes swallowed the flows between them

Found by the files' tester, a model.

**How it showed.** One note began with `"A"`, a later one ended in `6"`, and the rows between became one cell, with no mistake.

**Cause.** libcsv stays inside a quote until some cell ends in one.

**Fix.** A cell that holds what looks like a row is a mistake. Strict parsing would refuse plain inch marks, and would still miss two ditto marks, which are a well-formed cell.
My first try looked only at cells with a line end in them, and missed ditto marks in adjacent rows, where that line end is trimmed away. No cost.

**Tests.** `HiddenRows.*`.
