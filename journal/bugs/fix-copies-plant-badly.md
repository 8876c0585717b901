# `plan --fix` dropped a byte-order mark, and failed on a dangling link

**Found by** the files tester, a model. A spreadsheet would garble the accents of the new `devices.csv`. A link that led nowhere stopped the copy, with an error that named the output folder.

**Cause.** The new rows were added to the text as the parser sees it. The folder was copied by one call that follows every link, and each error was put down to its target.

**Fix.** The rows are added to the file's own bytes. A link that leads nowhere is copied as a link, and an error names the file that it is about.

**Tests.** `tests/plant/plant_copy_test.cpp`.
