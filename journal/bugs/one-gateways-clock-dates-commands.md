# One gateway's wrong clock dated commands

**Found by** a tester of the fixes to stores, a model.

**Showed:** with two gateways, one an hour off, history of that time gave 0 of 30 commands and exited 0.

It was a hole in [another fix](controllers-clock-dates-history.md), whose entry has the cause, the mended fix and the tests.

**Cost.** Counted in that entry.
