# A deadline over 4 s dropped every command while the controller kept the old pair

**Found by** the tester of old leads, a model.

**Cause:** a gateway took all of the listed D that is over 4 s off a command's life, but the controller had given it only the old D.
**Fix:** the controller, which knows the D that it used, gives a command at most 4 s.
**Test:** `CommandedValve.GivesACommandNoMoreLifeThanTheAirCanExpress`. `Commands.WithAMinutesDeadlineAreNotRepeatedByAGatewayThatWasHeldUp` now repeats its command within those 4 s, where the valve has to refuse it.
