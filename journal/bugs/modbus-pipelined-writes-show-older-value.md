# After pipelined writes, a valve's registers showed the older value as `good`

Found by a tester of the connectors, a model: 9 of 4,980 pairs of writes.

**Cause.** Writes that are read together share their time of issue, and receipts were ordered by that time. With a tie, the last receipt to come won.

**Fix.** They are ordered by the command's id. It costs nothing.

**Test.** `RegisterBank.ShowsTheLaterOfTwoWrites*`.
