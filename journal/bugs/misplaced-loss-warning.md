# With wrong clocks, the warning of a loss was misplaced

**Closed.** What is left is [a limit of the fault model](../../docs/promises.md#the-fault-model).

**Found by** the developers, models, as a known issue.

**Showed:** a query for the lost rows' own times lacked them with no warning.
**Cause:** a doubt is a span of the gateways' time at the start. The rows may have been dated by a controller, or before a step.
**Fix:** gateways note the largest step of their time, and how far a controller's has been off, and tell each other. A query is widened by that before it is held against doubts and losses.
**Cost:** the note is never forgotten. After a step of a month, every later loss also warns for the month before it.
**Still open:** if only the lost disks saw most clocks be wrong, nothing is left that knows. The loss is warned of at the times at which the rows were really sampled, but not at the wrong ones that they bore.
**Tried:** warning every query that begins before a loss. That is kept for [a controller's rows](late-rows-lost-without-warning.md), whose true times can lie there, and it covers a controller's clock that is behind too.
For readings it covers only clocks that were behind. The disks that are left are the same whether the lost ones were ahead, behind or right, by any amount. So only a warning on every query, past and future, would cover all, and a plain power cut would then leave no whole answer for a week.
**Tests:** `MisdatedRows.*`; `Standing.ALossIsWarnedOfAtTheRowsOwnTimesThoughNoDiskSawTheirClocksStepKnownIssue` is expected to fail.

**Clients now know too.** Pulses give the largest step, and a client that may command hands it back, also after its own restart. Test: `ALossIsWarnedOfAtTheRowsOwnTimesIfOnlyAClientSawTheirClocksStep`. [What is left](../witnesses.md#what-is-left).
