# A path that misses in bursts is marked three times in a minute (open)

Known from the manual, and shown by a model, with 3 s of misses every 25 s.

**Cause.** A flow's second trial lasts at most 15 s after misses, which fits into the lull. A longer one would add to [the slow return](bug-K8-slow-return.md) of sound flows, so none was tried.

**Test.** `Marks.KnownIssueAPathThatMissesInBursts*`.
