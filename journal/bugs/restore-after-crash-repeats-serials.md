# After `run` is killed and its state folder restored, a device uses its serials again

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** a new client got 60 of 60 readings with used serials. One that ran on got none, and marked the flow `boot_counter`.
**Cause:** the copy of the boot counts is exact only after an orderly end.
**Fix:** `run` brings the copy up to date once a second. After a kill, a counter whose file has changed since the last copy is raised by 4, since a restore always changes it. Raising every counter after every kill was dropped: each skipped count costs an assumed miss.
**Cost:** `run` reads each counter once a second. A device that wrote its counter in the last second before a kill skips 4 counts needlessly.
**Tests:** `RestoredState.UsesNoBootCountAgain*` and `SkipsNoBootCountAfterAKillAlone`.
