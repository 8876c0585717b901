# An air that plays events never hears a new device

**Fixed** [later](air-with-events-hears-no-new-device.md), with the test `test_an_air_that_plays_events_hears_a_new_device`. The rest of this page is from before that.

Found by the check from outside, and shown again by a model. The device says "the air's plant has no such node".

**Cause.** Events name devices by their places in the list, so such an air does not follow its file.

**Not built.** It would have to carry the events and those under way over to each new layout. Only the simulated air has this bug.

**Test.** `test_known_issues.py`, `test_known_issue_an_air*`.
