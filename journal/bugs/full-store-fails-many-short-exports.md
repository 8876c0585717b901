# On a full store, many short exports at once got no answer

Found by a tester, a model, on real processes.

**How it showed.** With 200,000 segments, 34 of 60 exports of the last minute said that no gateway answered.

**Cause.** Each scan walked every segment, and those behind it heard nothing for over 5 s.

**Fix.** A scan of the last hour begins at the first segment that the index by date gives. One that has waited a second for its turn gets a reply without rows.

**Cost.** None.

**Test.** `Scan.OneThatWaitsBehindOthersIsToldSoWithinSeconds`. The shorter listing is a matter of speed: the tester's 60 exports all succeed.
