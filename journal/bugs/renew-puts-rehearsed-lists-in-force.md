# `renew` put a rehearsal's lists in force

**Found by** a tester of [the fix for restored gateways](restore-all-revives-revoked-device.md), a model. It was never released.

**Showed:** an undeclared copy rehearsed the removal of a valve. After every real gateway was restored, `renew` revoked the real valve.
**Cause:** the lists came from the record of numbers, which copies write too.
**Fix:** they have a record of their own, which no copy beside its original writes.
**Cost:** one more file for each change of the lists.
**Test:** `AfterARehearsal.ThatIsNotDeclaredABackupKnowsThePlantsOwnLists`.
