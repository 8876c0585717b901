# A returning gateway undid an `apply` that a majority had confirmed

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** It alone had saved a proposal when the power failed. Its lists had the same version and the higher checksum.

**Cause.** Nothing recorded which lists a majority had saved.

**Fix.** See [rival-lists](../rival-lists.md).

**Cost.** None known.

**Test.** `RivalLists.ThoseThatOneGatewayHadSavedAtAPowerCutGiveWay`.
