# `history LOOP` silently left out a flow that 0.3.0 had removed

**Found by** a developer, a model, while fixing [the history of removed flows](removed-flows-history-is-unreadable.md).

**Cause:** releases up to 0.3.0 kept no removed flow's loop. Rows name none, and each change overwrites the lists, so a plant whose flow was in this loop leaves the same bytes as one whose flow was in another.
**Fix:** if such a flow has rows of the time that is asked for, `history LOOP` names it and exits with 1. Naming the flow too gives its rows and ends the warning.
**Cost:** loops that it never belonged to get the warning as well, until its rows pass retention.
**Test:** `test_a_loop_warns_of_a_flow_that_was_removed_with_no_note_of_its_loop`.
