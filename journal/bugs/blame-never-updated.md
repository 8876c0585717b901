# A mark blamed the wrong device for as long as it lasted

Found by a tester, a model: sound sensors behind a dead relay were blamed, and a mended relay stayed blamed.

**Cause.** A mark was stated again only for a new cause or a new gateway behind it. Who was silent was asked once.

**Fix.** Each second, the devices that its reason calls silent or out of service are found again, and it is restated if they differ. Comparing whole reasons would restate it for every change of a count in them.

**Cost.** More rows in the history, at most one in 2 s for a flow. No admission depends on it.

**Test.** `Observers.BlameMovesOn*`.
