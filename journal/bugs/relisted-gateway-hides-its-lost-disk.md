# A gateway that was taken off the lists and put back while it ran could lose its disk unnoticed

**Found by** a tester of the fixes, a model. [The fix for a name that comes back](returning-name-invents-a-loss.md) caused it.

**Showed:** after that gateway got a new machine, beside a second lost disk, history lacked 74 readings and exited 0 (5 of 5).
**Cause:** its peers had noted that it left in this life. It came back in the same life, so the note stayed true, and its successor was told that nobody counts on the old disk.
**Fix:** an offer from that life strikes the note.
**Test:** `Relisted.CountsAgainSoThatTheLossOfItsDiskIsNoticed`.
