# An upgrade made faults of a flow's history if its units had been filled in

- **Found by** a tester of valves, a model. It was never released.
- **How it showed.** Under 0.3.0 a flow went from `float` to `float[bar]`. After the upgrade, 26 of its 26 rows were faults without units.
- **Cause.** A row without a label needed all revisions of its size to agree, and a blank counted as other units.
- **Fix.** A blank agrees with any units.
- **Cost.** Rows from before the filling get the units too. Where 0.3.0 changed one unit for another, its rows still have numbers alone and say why, since only the distrusted dates could choose.
- **Test.** `Revisions.RowsOfAnEarlierReleaseUnderWhichBlankUnitsWereFilledInAreSound`.
