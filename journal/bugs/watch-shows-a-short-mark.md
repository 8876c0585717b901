# `watch` showed a takeover as a mark of about a second

**Found by** the links' tester, a model, in [an earlier fix](watch-shows-no-mark-at-a-takeover.md).

**Showed:** a controller that stands by is frozen for 4 s, and 2 s later the one in charge closes the valve and exits. `watch` showed a mark of 1.2 s (6 of 6). An observer with `mirror` also showed marks of 0.4 to 1.4 s in 7 of about 100 random stories.
**Cause:** `Mirror::stepped` let a keeper end its own mark at any time, since it has lasted by that keeper's clock. But this one began while the mirror showed another's word.
**Fix:** a mark is a keeper's own only if the word before it was that keeper's too. Any other lasts 2 s by the observer's clock. Its reason is the taker's, as in history: the cause of its mark, which may be over.
**Cost:** an observer can show such a mark up to 2 s longer than its keeper has it.
**Test:** `NextKeeper.ThatWasMarkedAlreadyIsAMarkThatLasts`, which was an expected failure.
