# A life's early second reading passed for a burst

**Found by** a tester, a model, on real processes.

**Showed:** a sensor of 4 s with a `min_period_ms` of 50 sampled as it started, and then at the ticks of a clock, so its first gap was 2 s. Two restarts took its budget from 100 to 58 and 16,
and it was `budget_spent` for 2,000 periods. Nothing had missed.

**Cause.** There were two.

1. Any short gap erased the flash's note, which is not written again in a life's first 135 s. So the next life could not vouch for this one.
2. Each such gap was a vote for a faster pace. Three lives that ended before their third readings looked like an alarm, as in [the earlier bug](readings-at-power-up-pass-for-an-alarm.md).

**Fix.** An early second reading moves the note to the third, and only a later one erases it. In the controller it still sets the last pace, but is no vote for an alarm's start.
The tester's script now leaves 100, 99, 98 and 97.

**Why the budget's proof stands.** The note means what it did: no reading from that serial on was early. The refund's rule is unchanged, and it covers no gap that may hold the early reading.
A device of f5a17a5 has the same air, and can join. It erases its note as before, and is charged as before.

**Not built.** The tester proposed to leave the note alone, and to charge one more reading for each life. That weakens what the note says with nothing on the air to show it, and makes sensors that keep their period pay too.
To ignore the second gap altogether would refund real misses to [a device with an older and shorter period](longer-period-refunds-real-misses.md), if that gap is all that it has shown.

**Cost.** One more write of the flash in a life that begins with a real burst, and one fewer in any other with an early second reading, if it lasts 135 s. An alarm that begins with a life is declared one reading later.
The records of the swarm's seeds 1 to 40 and the reports of the pilot's 11 scenarios are the same as before.

**Still open,** on the safe side. A restart before the third reading is charged at the pace of the first gap, which is some 20 misses if that was 100 ms. If the second reading is lost too, it is charged as an alarm.

**Tests.** `Bursts.WhatFollowsALifesEarlySecondReadingIsVouchedForAtOnce` and `GridSensor.IsNotTakenToBeInAlarmHoweverOftenItRestarts` fail without the fix, the second with 14 left.
`Bursts.NoEarlyReadingIsEverVouchedFor` and `GridSensor.PaysFor*` hold the worst cases of the refund. `GridSensor.KnownIssue*` is expected to fail.

What was left open here is closed by [assumed-misses.md](../assumed-misses.md), which also replaced these mechanisms and their expected failures.
