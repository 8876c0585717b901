# The history of a flow that never existed was empty and whole

**Found by** the library's tester, a model.

**Showed.** `history` of flow 999 gave no rows and no warning.

**Cause.** It did not look the flow up.

**Fix.** It throws `std::invalid_argument` for a flow or gateway that the plant has never had.

**Cost.** None.

**Tests.** `HistoryTest.OfWhatThePlantNeverHadIsAMistake`.
