# Two proposals at once split the gateways for good

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** Each took the next free number. Two gateways adopted one each, and then refused to work together.

**Cause.** Lists that no majority had saved were defended like confirmed ones.

**Fix.** See [rival-lists](../rival-lists.md).

**Cost.** Each change writes the lists twice to each store.

**Test.** `RivalLists.OneWinsEverywhereIfBothComeAtOnce`.
