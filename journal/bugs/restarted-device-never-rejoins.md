# A device that restarted as its parent died never got a plan

**Found** by a tester, a model that wrote none of the code, at 0.3.0. It asked for its part again and again, beside a good neighbour.

**Cause.** Its part went to the dead parent. Without a plan, it had no broken link to report.

**Fix.** After 8 s of asking in vain it pleads, and is answered through a neighbour that it names: see [the way back](../mesh-way-back.md).

**Cost.** A survey of about 2 s.

**Test.** `Orphan.RestartsAsItsParentDies`.
