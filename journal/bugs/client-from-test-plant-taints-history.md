# A client that had served another plant put a loss on this one's record

**Found by** a tester, a model. [Keeping marks in the client's folder](restarted-client-is-no-witness.md) caused it.

**Showed:** the folder got the real plant's credential. Every gateway gave up its store's id, history warned for good, and every budget was spent.
**Cause:** the file named no plant, so the other plant's stores passed for lost ones of this.
**Fix:** the client's files have a checksum of each certificate in its credential, and count only if one still matches.
**Cost:** a client that is off through a whole renewal of the authority forgets what it had seen. A copy of the plant with the same keys is still taken for the plant.
**Test:** `test_a_client_that_has_served_another_plant_*`.
