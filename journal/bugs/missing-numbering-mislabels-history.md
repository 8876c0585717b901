# Without `numbering.json`, history had readings under other names

Found by a tester of the operator's tools, a model.

**How it showed.** With the rows sorted, `run` started without a word, and listed LT-104's readings as TT-103's.

**Cause, fix and test.** As for [a missing plant key](missing-plant-key-is-silently-remade.md). An old `numbering.json` beside newer folders catches up with those: `RestoredState.CatchesUpWithItsGatewaysFolder`.
