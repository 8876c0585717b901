# A power cut after `apply` emptied devices' files

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** Files that `apply` and `credential` had written up to 30 s earlier were empty.

**Cause.** They were not synced, though the file that vouches for them was.

**Fix.** They are synced, but for the devices' files of a plant that has never run.

**Cost.** One sync for each file that changes.

**Test.** None in the project: it takes a loop device to cut a file system's power.
