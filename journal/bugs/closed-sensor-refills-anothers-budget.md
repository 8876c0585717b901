# A controller that had closed a sensor wiped out the misses of the one that used it

**Found by** a tester, a model.

**Showed:** a standby had closed a sensor. After an outage the primary had 11 of 110 left, and after a planned restart of a gateway it had 110. It then missed 193 promised readings in about 1,300.
**Cause:** a checkpoint gives each run of misses an age, as of its writer's last serial. A controller that was behind passed on runs that it had not counted up to, and wrote their negative ages as 0. Readers keep the older of two dates, so they aged their own misses by all that the other had not seen. A closed flow falls behind without limit, and a controller that returns from a freeze or a cut saves before its first reading.
**Fix:** a reader dates such a copy by the run's own serials, which also mends checkpoints that are stored already. A closed flow follows the count in the others' checkpoints, as a new controller does, so that it does not keep their runs for ever. Runs from a later life of the sensor are dated beyond the readings of that life, and not just 2,000 ahead.
Letting every controller follow the others' count was considered, and left: an old checkpoint of a flow that has moved to another device would then age real misses. Signed ages would have needed a new format.
**Cost:** none. The format is unchanged.
**Tests:** `OneLooksAway.OneThatHasClosedItDoesNotAgeTheOthersMisses`, `NorAcrossARestartOfTheSensor` and `NorDoesOneThatReturnsAndSavesBeforeItsNextReading`.
