# Damaged pages stay in the store (partly open)

**Found by** the developers, models, as a known issue.

**Showed:** long after the rows had been fetched again, the documented live backup failed, and `punctual stored` exited with 1.
**Cause:** SQLite can't delete rows among damaged pages, and `VACUUM INTO` reads every row.
**Fix:** a backup copies pages, with SQLite's backup interface. On a damaged store of 100 MB that was being written, `VACUUM INTO` failed, a plain `.backup` had not ended after 8 s, and one inside a read transaction took 0.3 s.
**Cost:** the copy is as large as the file, and has its damage.
**Still open:** the pages stay, so `punctual stored` lists every row and still exits with 1. Only a new file would cure that. Making one at a start keeps the gateway off for minutes at 16 GiB, and making it
in the background takes twice the room, for which history would be trimmed. Neither was built.
**Tests:** `ZeroedPages.DoNotStopABackup`; `ZeroedPages.LeaveAListingWholeOnceTheirRowsAreBackKnownIssue` is expected to fail.
