# History dated new units from `provision`

Found by the tester of the operator's tools, a model, on real processes.

**How it showed.** Folders were prepared 20 s before they were copied. History gave the readings of that time in the new units.

**Cause.** A revision counted from when the folders were written.

**Fix.** A row is stored with its meaning, and no date is read. See [the design and its costs](../labelled-payloads.md).

**Test.** `Revisions.StoredRowsKeepTheTypesAndUnitsThatTheyHad` and `ChangingValues.*`.
