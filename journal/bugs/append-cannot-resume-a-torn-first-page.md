# `--append` refused its own file if the first page was torn

Found by a tester, a model, on real processes.

**How it showed.** After the disk had filled, every start exited with 2.

**Cause.** A file without a cursor could not be told from a stranger's.

**Fix.** `FILE.cursor` shows whose it is. Without that, a CSV heading with the column `cursor` does, and the follower begins at the first row that it cuts off. A torn first page of JSON from 0.4.0 is still refused, since it may be an export.

**Cost.** None.

**Test.** `test_a_follower_that_had_no_row_yet_goes_on_from_where_it_began` and `test_a_torn_first_page_of_an_earlier_release_comes_again`.
