# A start that could not read its newest rows deleted them

**Found by** a model, while fixing [a related bug](healed-rows-stay-on-one-disk.md).

**Showed.** With fake disks: a read error at a start that passed at once cost every row that had no summary yet.

**Cause.** Their segment had no date, so it was past retention.

**Fix.** Such a segment ages from that start. It is read again at doubling intervals, like known damage.

**Cost.** None. The possible loss still stays on record after the rows are back.

**Tests.** `Stores.AStartThatCanReadNoneOfItsNewestRowsKeepsThemUntilItCan`.
