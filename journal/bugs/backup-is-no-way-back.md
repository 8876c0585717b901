# An earlier release did not start from its own backup

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** It refused the copy of the numbering that is kept outside the state folder, which the later release had rewritten.

**Cause.** Every format had the same file.

**Fix.** Each format from 5 on has a file of its own, and the newest that can be read counts. Between 0.2.0 and 0.3.0 the file must still be deleted by hand.

**Cost.** None known.

**Test.** `RestoredState.LeavesAnEarlierReleasesOutsideCopyAsItIs`.
