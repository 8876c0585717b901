# An outage vanished from history if the controller was stopped before it ended

**Found by** a tester, a model.

**Cause:** each batch waited for the answer to the last. A gateway that is alone gives none, though it stores what it gets.
**Fix:** changes no longer wait, and after `finish` nothing does.
**Cost:** none. The rows are on one disk until a second gateway returns.
**Test:** `Notes.AreAllLeftWithAGatewayThatConfirmsNoneOnceTheControllerWindsUp`.
