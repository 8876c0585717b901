# Rows that a start could not read stayed on one disk once they could be read

**Found by** a model, from a lead that a healed sector was not copied back within 10 s. Shown on the gateways' logic with fake disks, and not on live processes.

**The lead itself is no bug.** A damaged place is [read again at doubling intervals](damage-on-every-disk.md). With 2 to 6 gateways the rows were back on two disks in all of 60 trials: within 15 s if the damage had lasted 1 s, 40 s after 30 s, and 580 s after 700 s.

**Showed:** a gateway started while some of its newest entries were unreadable, and its peer's disk was lost. The fault passed. An hour later those rows were still on one disk, and a query for just their time could miss them. History did warn of a possible loss.
**Cause:** a read listed a batch again only if it was known as damaged. The newest entries have no summary yet, so a start that can't read them does not know which batches they hold.
**Fix:** a read of a whole segment also lists the batches that its summary lacks, and widens its times. The background pass does that within an hour, or at the next start.
**Limits:** the possible loss stays on record, since nothing says that these were all. If a start can read none of the entries that have no summary, their segment has no date and is trimmed at once, so only peers can bring it back.
**Test:** `Standing.RowsThatAStartCouldNotReadAreCopiedOnceTheyCanBe`.

**The loss is now taken back.** `gateway/comeback` notes which segments the start could not read. Once each has been read whole and the rows have second copies, the old id has returned, unless a witness shows that the disk had also gone back. Tests: `UnreadableRows.*`.
