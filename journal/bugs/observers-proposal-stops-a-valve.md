# An observer's proposal stopped an admitted valve

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** Its deadline of 2 ms went into force.

**Cause.** Observers were left out of the check against the valve's controller, though they hear its claims.

**Fix.** They are checked like any other client.

**Cost.** None known.

**Test.** `CommandedValve.NorFromAnObserver`.
