# Restoring one gateway put a sound peer in doubt, and a false loss on record

**Found by** the operator's tester, a model. It came with [the lists of lives](../trusting-a-disk.md); f5a17a5 does not have it.

**Showed:** back up GW-1, restart GW-2, give it a new disk, restart it, restore GW-1. `possible_losses` rose and `history` exited 1, with no row missing.
**Cause:** the new disk took over only the last life that its peers knew. The backup named an earlier one, which looked like a life that GW-2 had lost.
**Fix:** a gateway keeps each peer's whole list and offers it back, and a disk that is in doubt takes over all of it. 64 nightly restarts did the same harm, and then 512, since every offer carried the whole list and so it had to be short.
Now a disk keeps 16,384, a start every night for over 40 years. Offers carry the last 512, and all only after either end has started.
**Thought of and dropped:** not believing a peer once a whole one has confirmed the start (that one may have been cut off through the lost life), and ordering lives by boot count or by a counter (a new machine's starts low, so a lost life would pass for an old one). Both turn a false alarm into a silent loss.
**Cost:** 16 bytes in each offer for each restart, up to 8 KiB, and up to 256 KiB in an offer or two after a start. On the disk, 8 bytes for each start of any gateway.
**Tests:** `Standing.ABackupThatIsOlderThanAPeersDiskCausesNoLoss`, `Standing.ABackupThatIsAHundredOfAPeersRestartsOldCausesNoLoss`. `Standing.ABackupThatIsHundredsOf*` has 520, and new disks.
