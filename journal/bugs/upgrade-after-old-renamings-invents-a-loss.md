# An upgrade put a loss on record for gateways that had left long before

**Found by** the operator's tester, a model.

**Showed:** under 0.1.0, one `apply`, and later two gateways renamed one at a time. After the upgrade `history` exited 1 for good, with no row missing.
**Cause:** 0.1.0 saved only the lists that came by wire. Held against the folder's, they made all gateways that had left since then leave at once.
**Fix:** no departure is read from an earlier release's lists. One that is made at the upgrade comes with the numbering.
**Cost:** a loss from renamings under 0.1.0 gets no warning, as it already got none in a plant that had never had an `apply`.
**Test:** `Departures.AreNotReadFromTheOldListsOfAnEarlierReleasesStore`.
