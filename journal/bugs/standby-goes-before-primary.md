# A standby often took a freed valve before the waiting primary

**Found** by a tester, a model. It did in 15 of 36 tries, after `send --hold` had let go.

**Cause.** A standby's courtesies counted only from its start and its opening.

**Fix.** A waiting primary says what it is, gateways pass that on, and a standby gives it a lead of 30 ms. The first try had every standby wait if anybody else did, which slowed a takeover among several standbys.

**Cost.** One more field in two messages. With gateways of 0.4.0 it is a race, as before.

**Test.** `FreedValve.GoesToAWaitingPrimaryBeforeAStandby`.
