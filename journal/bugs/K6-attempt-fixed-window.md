# Loss that no hop sees: a fixed window does not help

**Closed.** A fast flow is now marked in time, as `TheOnlyRelayLosesThirtyInAHundredUnseen.AndItsFlowIsMarkedWithinTwoSecondsNineteenTimesInTwenty` shows. A slow one is [a limit of the fault model](../../docs/promises.md#the-fault-model). The rest of this page is from before that.

The story of a relay that loses 30% unseen failed on 42 seeds of 100, once `PUNCTUAL_STORY_SEED` also drew a story's own faults.

**Tried,** by a model: fail a fast flow's test once four more misses have followed one within 2 s, in three runs or more, the last after 1.1 s. The story failed on the same 42 seeds.
Readings share frames and are lost together, so 2 s hold far fewer independent samples than messages. Two runs would have to be enough, and a path at its allowed loss would then be marked all the time,
against the test's bound of one false alarm in 2,000 messages. It was undone.

**Tried next,** by another model: readings that come together earn the test's credit once, since they shared a frame. Counted from the first miss, as the promise is, marks in time went from 77 seeds of 100 to 88.
Marrowind's `alarm` at 1,000 devices was unchanged on two seeds. But the story's flow was promised for only 85% of the time at half its allowed loss, where it had been for 99%, and the test lost its bound on false alarms.
In each of the 12 late seeds, the first second held at most two runs of misses, and in 11 only one. So 19 in 20 would need a mark for every lost frame. It was undone.

Loss that a hop does see is marked in time: `time_to_mark.py --hops 4 --seeds 701 740` gave 97 to 100%.

**Slow flows.** At one reading a second, a quarter's loss gives no second miss within 2 s more often than not. Only a mark for every first miss would keep the promise, and a path that keeps q = 0.95
would then be marked three times a minute. That was not built.
No rule does better. Within 2 s of the first miss there are at most two more readings, and both are on time in 56 cases of 100. To mark 95 of 100, a rule must mark nine in ten of those lone misses, and it can't tell them from a sound path's.

**Test.** `Marks.KnownIssueALossOfAThirdThatNoHopSeesIsMarkedLate`, expected to fail, for a slow flow. The story passed only by its seed's luck, and is now two tests of `TheOnlyRelayLosesThirtyInAHundredUnseen`.
`KnownIssueIsMarkedWithinTwoSeconds*` plays 100 futures, of which 67 must be in time, and is expected to fall short of 95. The other wants the flow marked for nine tenths of the fault, and passed on 200 seeds of 200.
