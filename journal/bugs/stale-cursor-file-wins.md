# A `FILE.cursor` that was left behind overruled `--after`, and let an export be emptied

Found by a tester, a model, by reading.

**How it showed.** A user removes a followed file, and starts again with `--after` an earlier cursor. The follower went on from `FILE.cursor`, and so left out the rows between. And a JSON export that had since been given that name was emptied.

**Cause.** `FILE.cursor` counted whenever the file had no cursor, and then also proved that the file's rows were a torn first page.

**Fix.** `FILE.cursor` names the `--after` that it began with, and gives way to another. So a service that always gives the same one still repeats nothing after a rotation. It also says when a first page is being written, and only then is JSON without a cursor cut off.

**Test.** `test_a_place_that_was_left_behind_gives_way_to_a_new_cursor_and_spares_an_export`.
