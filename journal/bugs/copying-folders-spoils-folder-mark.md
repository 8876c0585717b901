# Copying new files over a gateway's folder made it count as a copy

**Found by** the operator's tester, a model.

**Showed:** long after the manual's copying of folders, a power cut left two sound gateways serving nothing until the third was back.
**Cause:** the copy brought the state's `folder.mark` along, and a gateway wrote its mark only at a start or a revocation.
**Fix:** a running gateway whose folder is its own writes the mark again within a second. The manual's list of what to leave out has the mark, for a gateway that is stopped.
**Cost:** one small file is read each second.
**Test:** `RenamedGateways.test_a_running_gateway_mends_a_mark_that_was_copied_over_its_own`.
