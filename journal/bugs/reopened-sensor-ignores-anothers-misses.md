# A controller that opened a sensor again ignored the misses that another had meanwhile

**Found by** a tester, a model.

**Showed:** two programs took turns with a sensor. One closed it with 20 of 60 left, and the other opened it with 60. Together they missed 77 promised readings of 480.
**Cause:** a controller holds all earlier misses until it first promises a flow, and after that only those of a controller that it succeeds, since it sees the readings itself. That began at its first reading ever, though a closed flow sees none.
**Fix:** it begins anew at each opening. The closed time is a gap like any other, so a controller that died in it is charged for what it may have left unsaved.
**Cost:** opening a sensor again now costs what a restart does: the other controllers' misses in the window.
**Tests:** `OneLooksAway.OneThatOpensItAgainHasTheMissesOfTheOthersTurn` and `AndThoseThatTheOtherDidNotLiveToCount`.
The fixture `Takeover` had used this bug to give the primary misses that its standby did not hold. Now only the standby is handed those readings, and the fixture checks that its budget is whole.
