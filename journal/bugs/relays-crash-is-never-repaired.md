# A loaded relay's crash is sometimes not repaired (open)

**Found** by a model that turned a filter in `test_known_seeds.py` back into the assertion that it had been. The search for another bug skipped every seed with a share under 0.9.

**How it shows.** Fourteen sensors send through four pairs of relays, and R4b dies at 50 s. On seeds 27 and 31 of the first 40, only 0.40 and 0.50 of the readings from 55 to 85 s are on time, on the mesh of 0.3.0. Without the crash, all are. No promise breaks.

**Cause.** Not traced.

**Test.** `test_known_issue_the_crash_is_repaired`.
