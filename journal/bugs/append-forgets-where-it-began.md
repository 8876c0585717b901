# `--append` lost rows if it stopped before its first

Found by a tester, a model, on real processes.

**How it showed.** A follower of fail-safe actions with `--from 0s` lost the action that fell in its restart.

**Cause.** Only rows carried cursors, so the age was counted again from the new start.

**Fix.** `FILE.cursor` is written before anything is fetched, after each page, and each minute without a row.

**Cost.** Three syncs for each page. The file's folder must be writable.

**Test.** `test_a_follower_that_had_no_row_yet_goes_on_from_where_it_began` and `FeedTest.TheCursorMovesWhileNoRowComes`.
