# A restored gateway believed that it lacked nothing

**Found by** the operator tester, a model.

**Showed:** after the manual's backup and restore, with one gateway down, history lacked 139 of 218 readings and exited 0.
**Cause:** a clean stop was known by a note that matches the boot counter, and the backup holds both.
**Fix:** peers remember a gateway's last life, and one that its disk does not list puts it in doubt. See [the design](../trusting-a-disk.md).
**Cost:** after a first start or a stop of the whole plant, answers for the time before it warn until every gateway has been heard.
**Test:** `Standing.ARestoredFolderIsInDoubtUntilItHasCaughtUp`.
