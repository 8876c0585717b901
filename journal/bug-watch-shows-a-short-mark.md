# `watch` can show a takeover as a mark of about a second (open)

**Found by** the links' tester, a model, in [an earlier fix](bug-watch-shows-no-mark-at-a-takeover.md).

**Shows:** a controller that stands by is frozen for 4 s, and 2 s later the one in charge closes the valve and exits. `watch` shows a mark of 1.2 s, with the taker's old reason, that it hears no gateway (6 of 6). An observer with `mirror` also showed marks of 0.4 to 1.4 s in 7 of about 100 random stories.
**Cause:** `Mirror::stepped` lets a keeper end its own mark at any time, since it has lasted by that keeper's clock. But this one began while the mirror showed another's word.
**Not tried:** `Mirror::tells` could count a mark as a keeper's own only if the word before it was that keeper's too. That changes what simulated observers show, and came too late for this release.
**Test:** `NextKeeper.KnownIssueThatWasMarkedAlreadyIsAMarkThatLasts`, an expected failure.
