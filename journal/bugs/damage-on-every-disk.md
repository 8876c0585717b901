# Damage on all holders of a row left the metrics clean, and a passing read error was damage for good

**Found by** the operator's tester, a model; the second by reading the code behind the first.

**Showed:** history warned, but `caught_up` was 1 and `possible_losses` 0, and the manual says to delete a damaged store once `caught_up` is 1.
**Cause:** both metrics knew only of doubt. And a batch that one read had missed was struck off the disk's list, so only a peer's copy could bring it back. A read error on all disks at once left no such peer.
**Fix:** `caught_up` is 0 while damage is neither mended nor on record as a loss. `possible_losses` counts one while a peer names the same batches as damaged; that is not put on record, since it can pass. Damaged segments are read again after 5 s, and then at doubling intervals up to an hour, and what is readable is listed again.
**Cost:** rereading a bad sector. With three copies, two damaged ones count as a possible loss until the third has mended one.
**Tests:** `DamageOnEveryDisk.*`.
