# A fast sensor that loses a third to slow disks stays admitted for 3 to 5 s

- **Found by** a tester, a model. It **is open**.
- **Showed as** 50 of 60 live flows marked late, with syncs of about 0.6 D.
- **Cause.** No hop warns of a disk, and `WiredDelays::too_slow` waits until every reading must miss. At q = 0.9, `MissTest` needs 30 to 80 messages.
- **Fix.** None was tried. A gateway could report the readings that expire as they wait for a sync.
- **Test.** `test_known_issue_a_third_lost_to_slow_disks_is_marked_within_two_seconds`, which is expected to fail.
