# A query and an export named different silent controllers

Found by the swarm.

**How it showed.** In 2 of 228 trials of `ScannedSwarm`, once it compared reasons too, one row of status had two texts.

**Cause.** A primary and its standby fell silent at one instant, so their rows shared a serial and a date. Each reader kept the one that it met first.

**Fix.** Both order such rows by their texts.

**Cost.** None.

**Test.** `RowWindow.GivesTheSameOneOfTwoSilencesWhicheverComesFirst`.
