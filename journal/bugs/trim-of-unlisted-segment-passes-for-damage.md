# A power cut in the trim of a new segment passed for damage

**Found by** a model, while fixing [a related bug](torn-trim-passes-for-damage.md).

**Showed.** In the simulator, history warned needlessly after such a cut.

**Cause.** A full disk trimmed a segment in the same write that would have listed it.

**Fix.** A segment is trimmed only once its summary is synced, unless writes are failing.

**Cost.** A trim may come one sync later.

**Tests.** `PowerCut.InTheTrimOfASegmentThatHasJustBeenFilled*`.
