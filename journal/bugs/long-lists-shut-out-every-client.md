# The longest legal lists shut every client out

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** 59,990 rows with names of 64 bytes and descriptions of 49 passed `check`, and no client could connect.

**Cause.** The lists travel as one message, of at most 16 MiB.

**Fix.** Their size on the wire is measured before anything is written. See [one-set-of-rules](../one-set-of-rules.md).

**Cost.** Such lists are refused.

**Test.** `AcceptedLists.FitAMessageHoweverLongTheirNames` and `MayHaveTheMostRowsWithTheLongestNames`.
