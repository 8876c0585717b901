# A renewal on a copy of the state folder changed the real plant

**Found by** a tester of the fixes to keys and changes, a model.

**Showed:** the original took the copy's keys, or called its own authority retired.
**Cause:** the records outside the folder went by the plant's id alone, so the original passed for a restored backup.
**Fix:** a copy that is not declared can't renew while its original is in place. A record outside has the original's path, and `renew` asks for the operator's word: a file named `drill` in the copy, or the original renamed or deleted.
A drill writes no record outside itself, and no copy beside its original passes on `apply`'s refusals, or keys, which it may have renewed under 0.3.0. A copy that reaches the original's own gateways is not asked, since its renewal is real, and [is recorded](copy-renews-unrecorded.md).

A rehearsal and a plant that has moved and gone back leave the same files, so every guess was wrong for one of them.

| design | verdict |
|---|---|
| Take any younger folder for a rehearsal | Undone. It [revived retired keys](older-folder-forgets-revocation.md), and a restore still took the rehearsal's |
| Take any folder without `drill` for the plant | Undone. Nobody who comes from 0.3.0 knows of that file |
| Ask when the original comes back | The real plant would not start, perhaps with nobody there |
| Ask before the copy renews (kept) | Nothing has changed yet, and somebody is at the keyboard |

**Left:** 0.3.0 recorded no original, so a copy on which the upgrade is tried can't know of one. There alone, the older folder wins: it sets the copy's renewals aside, and says how to get them back.
That is wrong for a plant that moved under 0.3.0, renewed, and goes back to the folder that it left. It then has its retired keys, as it would under 0.3.0. So has a backup of 0.3.0 that is run in place after a copy of it has renewed.
At first that rule took in this release's backups too, on a new machine, as a tester found. They now have a file that shows that they were recorded.
Revocations and numbers count from every copy that is no drill, also as under 0.3.0, and `credential --revoke` says so.
**Cost:** a plant that has moved by a copy must rename or delete the old folder before its next renewal.
**Test:** `test_copied_state.py`, `AfterARehearsal.*`, `CopiedState.*` and `RestoredState.AtAnotherPathCatchesUpToo`.
