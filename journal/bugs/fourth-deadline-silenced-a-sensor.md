# The fourth new deadline for a sensor lost all its readings

- **Found by** the clients' tester, a model.
- **Showed as** 0 of 120 readings, for good, with a mark that blamed the power.
- **Cause.** A reading's tag covers the deadline in the sensor's file, and the lists kept only the last three former ones, to limit a forger's chances.
- **Fix.** `GuessRation` has long bounded those chances whatever the number of tries, so the lists keep 255. Refusing a change at the limit was no option, since nothing tells the lists which deadlines are still in use.
- **Cost.** About 8 bytes of the lists for each change. A sensor whose file is 256 different deadlines old still goes unheard.
- **Test.** `ChangedLists.ASensorIsHeardWithItsFilesDeadlineAfterAHundredOthers`. Two tests of `FormerDeadlines` now expect the oldest too.
