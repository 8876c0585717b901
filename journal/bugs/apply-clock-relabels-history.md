# The clock of the machine that ran `apply` relabelled history

Found by the tester of the connectors, a model, on real processes.

**How it showed.** With that clock 10 minutes behind, all 60 earlier rows changed from bar to kPa.

**Cause.** History and the Modbus server's start compared a revision's date with the rows'.

**Fix.** A row is stored with its meaning, and no date is read. See [the design and its costs](../labelled-payloads.md).

**Test.** `Revisions.StoredRowsKeepTheTypesAndUnitsThatTheyHad` and `ChangingValues.*`.
