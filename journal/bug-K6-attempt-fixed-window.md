# Loss that no hop sees: a fixed window does not help (open)

`Marks.TheOnlyRelayLosesThirtyInAHundredUnseen` fails on 42 seeds of 100, now that `PUNCTUAL_STORY_SEED` also draws a story's own faults.

**Tried,** by a model: fail a fast flow's test once four more misses have followed one within 2 s, in three runs or more, the last after 1.1 s. The story failed on the same 42 seeds.
Readings share frames and are lost together, so 2 s hold far fewer independent samples than messages. Two runs would have to be enough, and a path at its allowed loss would then be marked all the time,
against the test's bound of one false alarm in 2,000 messages. It was undone.

**Slow flows.** At one reading a second, a quarter's loss gives no second miss within 2 s more often than not. Only a mark for every first miss would keep the promise, and a path that keeps q = 0.95
would then be marked three times a minute. That was not built.

**Test.** `Marks.KnownIssueALossOfAThirdThatNoHopSeesIsMarkedLate`, expected to fail.
