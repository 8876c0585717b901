# Audit rows that were older than the readings were not copied to a new disk

Found by reading the code. It is N5 of the known bugs.

**How it showed.** Once retention had dropped the readings of an entry's time, a new disk never got that entry. After every disk had been replaced in turn, it was gone with no warning.

**Cause.** Such rows are only in each gateway's `AuditArchive`, and repair copies only batches.

**Fix.** On each new link, a gateway fetches the archive of every peer that it watches, unless their digests are the same. It takes 100 entries a beat, so that their notes hold up no reading. A full quota of one event takes 20 s, and `caught_up` does not wait for it.

**Test.** `Audit.EntriesThatAreOlderThanTheReadingsOutlastTheReplacementOfEveryDisk`.
