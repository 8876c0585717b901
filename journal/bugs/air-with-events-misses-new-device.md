# An air that plays events never hears a new device (open)

Found by the check from outside, and shown again by a model. The device says "the air's plant has no such node".

**Cause.** Events name devices by their places in the list, so such an air does not follow its file.

**Not built.** It would have to carry the events and those under way over to each new layout. Only the simulated air has this bug.

**Test.** `test_known_issues.py`, `test_known_issue_an_air*`.
