# A command that was sent after `finish` moved the valve

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** if the bid for a vacant valve was still under way.
**Cause:** `send` queued commands behind a bid without asking whether the exit had begun.
**Fix:** sending and bidding ask the same question, `is_wanted`.
**Cost:** None.
**Test:** `WindUp.ALaterCommandDoesNotJoinOneThatAwaitsABid`.
