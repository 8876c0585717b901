# A sound valve was marked when it was granted a shorter deadline

**Found by** a tester of [the reports of watchdogs](../reported-watchdogs.md), a model. It was never released.

**Showed:** in a trial of a faster row whose `apply` was killed. The reports caused it.
**Cause:** the controller judged the new watchdog by the deadline that it still kept.
**Fix:** it goes by the one in the lists, to which gateways hold each command.
**Cost:** none is known.
**Test:** `OutdatedParts.AWatchdogIsJudgedByTheListed*`.
