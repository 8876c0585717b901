# One wrong clock gave stored readings the wrong units

Found by the tester of storage, a model, on real processes.

**How it showed.** `apply` ran on a machine that was an hour behind, and that hour's 25 bar became 25 kPa.

**Cause.** History held that machine's date against the gateways'.

**Fix.** A row is stored with its meaning, and no date is read. See [the design and its costs](../labelled-payloads.md).

**Test.** `Revisions.StoredRowsKeepTheTypesAndUnitsThatTheyHad` and `ChangingValues.*`.
