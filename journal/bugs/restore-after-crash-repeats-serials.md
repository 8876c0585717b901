# After `run` is killed and its state folder restored, a device uses its serials again

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** a new client got 60 of 60 readings with used serials. One that ran on got none, and marked the flow `boot_counter`.
**Cause:** the copy of the boot counts is exact only after an orderly end.
**Fix:** none yet. Noting a margin at the start would raise the counts after every kill, and each skipped count costs an assumed miss. The copy should follow each device's start instead.
**Cost:** None.
**Test:** `RestoredState.KnownIssueUsesABootCountAgainIfTheRunWasKilled`.
