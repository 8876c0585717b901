# Rotating the file of `--append` lost rows

Found by a tester, a model, on real processes.

**How it showed.** The follower wrote on into a deleted file, and 69 rows were in none. A file that had been emptied got no heading, and was refused at the next start.

**Cause.** The path was opened once, and the place was kept only in the file.

**Fix.** Before each write the follower checks that the name still has its file, at the size that it left. If not it opens the name again. `FILE.cursor` keeps the place, and a file without a heading is taken if its last cursor has the right columns before it.

**Cost.** As in [append-forgets-where-it-began](append-forgets-where-it-began.md). Rows that are written between a rotator's copy and its emptying of the file are still lost, which no writer can see.

**Test.** `test_rotated_files_together_have_each_row_once`.
