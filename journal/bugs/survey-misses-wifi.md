# The survey missed Wi-Fi that is on for a fifth of the time

**Found by** a model that set a hall's reports against the simulator's air.

**Showed:** no sampled node of one hall reported a source on channels 11 to 14, and plans put appointments there.
**Cause:** a channel's noise was the level that four fifths of its ten samples stayed under, and all nodes took them at the same instants.
**Fix:** more samples, at other instants on each node, and the second loudest counts. See [the design](../mesh-noise-and-links.md).
**Test:** `SurveyOfNoise.*`.
