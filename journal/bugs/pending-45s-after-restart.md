# After a controller's restart, a dead sensor's flow was `pending` for 45 s

Found by the library's tester, a model.

**Cause.** The time that a mesh gets to form was counted from the controller's own start, since nothing told it the plant's.

**Fix.** A pulse says how long its gateway has run, and the longest counts. Refusing after 9 s in every case was rejected: a cold start would raise an alarm for each flow that is still joining.

**Cost.** A few bytes in each pulse. If every gateway has just restarted too, it counts as a cold start.

**Test.** `Blame.ANewControllerOfAPlantThatHasBeenRunningRefusesADeadSensorWithinTenSeconds`.
