# Raising `hardware` left the key as it was

Found by the operator's tester, a model.

**How it showed.** The column had once been 1, was 0, and was raised to 1. "Nothing has changed", and the stolen key worked on.

**Cause.** The numbering kept the highest value ever listed, and not the last.

**Fix.** It keeps the last, and the key's count goes up whenever the column does. `apply` saves a lowered column even though nothing else changes.

**Cost.** Format 2 does not have the last value. So run `apply`, `run` or `provision` once with the lists as they are before relying on this.

**Test.** `RunningPlant.HasANewKeyWheneverTheColumnGoesUp`, `RunningPlant.KeepsTheKeysOfANumberingOfFormat2`.
