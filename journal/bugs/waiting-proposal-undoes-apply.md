# A cut-off controller's old proposal undid a later `apply`

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** It had amended its proposal, which so had the higher version.

**Cause.** A proposal did not say which lists it was made from.

**Fix.** It does, and counts only while those are in force. The controller drops it when others come first, and says so in `change_waiting`. A client of 0.3.0 does neither.

**Cost.** None known.

**Test.** `Lists.NoProposalUndoesAChangeThatItsControllerHadNotSeen` and `CommandedValve.LosesNoProposalWithoutAWord`.
