# History gave only its first warning

Found by a reviewer, a model, by reading.

**How it showed.** An export that met a valve's forgotten fail-safe actions printed that, and not that disks had been lost.

**Cause.** An answer's verdict was one string, and five places chose which text stood.

**Fix.** An answer has a list of `HistoryGap`s, each with its cause, span and flows. `incomplete` is made from the list. See [the design](../history-gaps-and-cursors.md).

**Cost.** A gateway sends `dropped` rows of every kind among a reply's changes. A client of 0.4.0 still warns of them, but in the words for fail-safe actions.

**Test.** `HistoryTest.AnAnswerHasEveryGapWithItsCause` and `RowWindow.NamesEveryFlowThatLacksRows`.
