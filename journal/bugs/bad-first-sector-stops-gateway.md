# An unreadable first sector of the store stopped its gateway at each start

Found by the operator's tester, a model.

**Cause.** SQLite reads the header as it opens the file, and a failure there was not judged like a later one.

**Fix.** It is, [with the same patience](io-glitch-discards-sound-stores.md).

**Test.** `FailingReads.OfTheFirstSectorGetTheStoreSetAside`.
