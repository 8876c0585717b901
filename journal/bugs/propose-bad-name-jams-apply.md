# One proposed name that was not UTF-8 jammed `apply` and `provision`

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** Both exited with a JSON error, even after the flow had been removed.

**Cause.** `propose` checked no name, a plant keeps every name for good, and `numbering.json` could hold only UTF-8.

**Fix.** `propose` and the gateways refuse such a name: see [one-set-of-rules](../one-set-of-rules.md). For a plant that has one already, `numbering.json` is written with its texts in hex.

**Cost.** None known.

**Test.** `CommandedValve.IsGivenNoRowThatThePlantsFilesCouldNotHave`, `Lists.NoProposalBreaksTheRulesButThoseInForceStillSpread` and `AcceptedLists.MayFollowOnesWithANameThatIsNotUtf8`.
