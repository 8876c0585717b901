# Damaged pages stay in the store

**Found by** the developers, models, as a known issue.

**Showed:** long after the rows had been fetched again, the documented live backup failed, and `punctual stored` exited with 1.
**Cause:** SQLite can't delete rows among damaged pages, and `VACUUM INTO` reads every row.
**Fix:** a backup copies pages, with SQLite's backup interface. On a damaged store of 100 MB that was being written, `VACUUM INTO` failed, a plain `.backup` had not ended after 8 s, and one inside a read transaction took 0.3 s.
**Cost:** the copy is as large as the file, and has its damage.
**The listing:** the pages stay, so `punctual stored` listed every row and still exited with 1. We first thought that only a new file would cure that, which keeps the gateway off for minutes at 16 GiB or takes twice the room.
But the store's notes say which batches it should hold. So a listing that meets damage reads the store once more, and is whole if all of those can be read and the gateway is in no doubt.
**Tests:** `ZeroedPages.DoNotStopABackup` and `ZeroedPages.LeaveAListingWholeOnceTheirRowsAreBack`.
