# A gateway that came back with old lists silenced a sensor in another cell

Found by the tester of the fix in new-disk-lacks-former-deadlines.md, a model. That fix caused it.

**How it showed.** A gateway had missed four changes of a deadline. When it came back, a sensor with the third last deadline went from 20 readings in 5 s to none.

**Cause.** The deadline in force in the older directory always counted as the latest former one, and only three are kept. I had seen that, and taken it for too rare to matter.

**Fix.** Across more than one version, the newer directory's former deadlines come first.

**Test.** `Lists.AGatewayThatHasMissedSomeChangesPushesNoLaterDeadlineOut`.
