# After the upgrade, history had some commands twice

**Found by** a tester, a model, on the real programs.

**Showed:** a controller of 0.3.0 ran on through the upgrade, and sent its last unanswered rows again. History gave each of those commands twice.
**Cause:** a new gateway labels such a client's rows with the units in force, and rows that differed in their labels counted as two. A change of units between two sendings did the same.
**Fix:** labels play no part in telling copies. Of two copies, the one without a label is kept, since the other was labelled later.
**Cost:** none.
**Test:** `History.HasACommandOnceThoughAGatewayLabelledACopy`.
