# When a paused gateway went on, `watch` said that dead devices' flows were `admitted`

Found by a tester, a model, with the controller frozen meanwhile.

**Cause.** `Statuses` had no date, and the mirror had forgotten the keeper's serials.

**Fix.** They are dated like claims (`old-claims-readmit-dead-valve.md`), and dropped when over 1 s old.

**Test.** `Observers.StatusesThatLay*`.
