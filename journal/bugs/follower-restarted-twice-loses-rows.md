# A follower that resumed twice without a batch's gateways lost the rest of that batch

Found by a tester, a model, on real processes.

**How it showed.** 7 and 14 of 10,600 rows never came.

**Cause.** A cursor had one time for all its batches. A run that could not fetch a batch which was given in part still moved that time on.

**Fix.** A cursor lists its unfinished batches, each with the time up to which it was given. They keep that time until a run has fetched them.

**Cost.** Cursors are version 3, and Sparkplug's place files version 2. Both grow by a few bytes, and those of 0.4.0 are read.

**Test.** `FeedTest.ABatchThatWasGivenInPartIsFinishedThoughTheFollowerResumesTwiceWithoutIt`. The migration has `SparkplugPlace.*` and `test_a_cursor_of_release_0_4_0_is_taken`.
