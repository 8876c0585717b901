# Another plant's disk invented history

**Closed.** What is left is a limit, which `DiskOwners.LimitCannotRefuseAnotherPlantsReleasedStoreWithoutAPeer` shows. The rest of this page is from before that.

**Found by** the storage tester, a model. A gateway got a disk from a test bench. Within seconds all three gateways had 684 readings that
no device had sent, and the bench's lists had replaced the plant's.

**Cause.** Nothing in a store said whose it was.

**Fix.** A store has the note `plant`: an HMAC under the plant key, so a discarded disk tells nothing of the key. A gateway reads it before it
opens the store for writing, and exits with 2 if it differs. It looks again once the store is open, because a full or damaged disk can defeat the
first look. The note is written before any row, or with the first. `live/disk_owner` has the rule.

Stores of 0.1.0 name no plant. One is taken only by a folder that has run and has never had a named store (`store.named`), which is so at the
upgrade and after a whole folder is restored. Its lists must not give a number to another name. `--adopt-disk` is for an operator who knows better.

**Options that I dropped.**
- A file beside the store: copying `store.sqlite` alone would lose it.
- Naming the store in a step before the gateway opens it: the store that replaces a damaged one would have had no name, and been refused next time.
- `folder.mark` as the sign that a folder has run under this release: it is written before the store's first write, so a crash between would lock a gateway out of its own store.
- Naming the gateway too: rows on another gateway's disk of the same plant are true, and a renamed gateway should keep its `--disk`.

**Cost.** One read of the notes at each start, and two syncs at the first. A plant with new keys can't keep its old stores; `stored` still lists them.

**Still open.** Another plant's store of 0.1.0 is taken if it is already in place at the upgrade, and its lists don't clash. 904b622 kept no
lists until an `apply`. I looked for other evidence: rows hold nothing that depends on a key, neither the boot file nor `place` holds a life, and
two plants' boot counts are often equal. Peers can't vouch, as theirs are unnamed at the same moment.

**Tests.** `tests/live/disk_owner_test.cpp`, whose `DiskOwners.KnownIssue*` shows what is open, and `test_takeover.py`.

**Peers can vouch after all.** Each stream of batches has a random name, and neighbours in the ring hold each other's streams. A store of 0.1.0 notes its streams at the upgrade, and opens each link with them. Two that keep one origin's batches and share no stream exchange nothing, and one that has no kin turns clients away. `--adopt-disk` overrides it. Cost: an own backup that is older than all its peers' history needs that option too. Tests: `FirstStores.*`.
