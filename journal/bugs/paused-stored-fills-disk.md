# A listing that nobody read filled the disk

**Found by** the files tester, a model.

**Showed:** with `punctual stored | less` left open, the write-ahead log grew by 2 GB an hour, and history was then trimmed for room.
**Cause:** rows were printed from inside one SELECT, which held up every checkpoint. Nothing ever shortened the log.
**Fix:** a listing reads 1 MiB at a time, and prints between statements. The log is cut back to 5 MiB when any reader lets go. While it is held up, its store trims nothing for room.
**Cost:** a listing of a running store is no longer of one instant: it may lack rows that are trimmed meanwhile.
**Tests:** `SqliteDisk.AListingThatWaitsDoesNotMakeTheLogGrow`, `TheLogGivesBackWhatAnotherProgramsReadMadeItTake`.
