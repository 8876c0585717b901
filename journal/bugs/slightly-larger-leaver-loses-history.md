# A slightly larger gateway left with its older history

**Found by** a tester of the fixes to stores, a model.

**Showed:** with a quarter more room than the others, `apply` did not wait.

It was a hole in [another fix](removal-drops-longest-history.md), whose entry has the cause, the mended fix and the tests.

**Cost.** Counted in that entry.
