# A paused gateway left with its older history

**Found by** a tester of the fixes to stores, a model.

**Showed:** a pause of 8 s ended `apply`'s wait for room.

It was a hole in [another fix](removal-drops-longest-history.md), whose entry has the cause, the mended fix and the tests.

**Cost.** Counted in that entry.
