# After one pause of a controller, a power cut lost its commands with no warning

**Found** by a tester, a model, in [the fix for carried commands](obeyed-commands-missing-from-history.md).

**Cause.** A gateway forgot a silent controller's valves, and learnt valves only from changes. A controller that comes back on the same links sends none.

**Fix.** `OwnerBook` alone says which valves a controller has, and is asked at each of its beats.

**Cost.** One pass over the valves for each beat.

**Test.** `CarriedCommand.ThatABlackoutTakesIsWarnedOfThoughItsControllerWasOncePaused`.
