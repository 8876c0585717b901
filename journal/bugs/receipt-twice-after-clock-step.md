# History had a receipt twice after a clock step

Found by the swarm's seed 7 as `history_order`, when a change to the mesh drew it anew, and traced by a model.

**Cause.** Two rows of one serial count as two messages if their times are over a second apart, since a sensor can use a serial again. A valve repeated a receipt just after the gateways' clocks had stepped.

**Fix.** No command's serial is used twice, so an answer has one row for each serial of a valve.

**Test.** `HistoryTest.AReceiptThatCameAgainAfterAClockStepIsOneRow`.

A reading had the same fault: reading-twice-after-clock-step.md.
