# With wrong clocks, the warning of a loss was misplaced (partly open)

**Found by** the developers, models, as a known issue.

**Showed:** a query for the lost rows' own times lacked them with no warning.
**Cause:** a doubt is a span of the gateways' time at the start. The rows may have been dated by a controller, or before a step.
**Fix:** gateways note the largest step of their time, and how far a controller's has been off, and tell each other. A query is widened by that before it is held against doubts and losses.
**Cost:** the note is never forgotten. After a step of a month, every later loss also warns for the month before it.
**Still open:** if only the lost disks saw the clocks be wrong, nothing is left that knows. The same holds for [rows that waited](bug-late-rows-lost-without-warning.md) for over a minute.
Warning every query that begins before a loss would cover both. But a plain power cut of two gateways counts as a loss, so all earlier history would then be in doubt for a week.
**Tests:** `MisdatedRows.*`; `Standing.ALossIsWarnedOfAtTheRowsOwnTimesThoughNoDiskSawTheirClocksStepKnownIssue` is expected to fail.
