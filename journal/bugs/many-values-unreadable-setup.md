# Lists within every stated limit gave setups that no gateway could read

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** 27,000 flows of 16 switches, or 20,000 after one edit, spoilt the state folder for good.

**Cause.** A decoder allows 64 MiB, each value takes 72 bytes for its row and for each revision, and `check` counted only the text of the present file.

**Fix.** The size is measured, with the past, before anything is written. See [one-set-of-rules](../one-set-of-rules.md).

**Cost.** Such lists are refused. A state folder that 0.3.0 has spoilt needs its backup.

**Test.** `AcceptedLists.CanBeReadHoweverManyTheirValues` and `CountTheValuesThatThePlantHasHad`.
