# A long outage vanished from history

**Found by** the storage tester, a model.

**Showed.** A controller could store nothing for 250,000 commands. Afterwards history had no mark and no lost gateway, and exited 0.

**Cause.** One queue held all kinds of row, and dropped its oldest with no trace.

**Fix.** Commands that were never sent are dropped first, then other commands, and changes of state last. For each flow and kind the writer keeps the span that it dropped, and stores it as a row of the kind `dropped`. A gateway that meets one warns of a loss, so clients of 0.3.0 are warned too.

**Cost.** Memory is still bounded, so such commands are still lost.

**Tests.** `Notes.OfALongOutage*`, `History.WarnsEachQueryForTheRowsThatAControllerDropped`.
