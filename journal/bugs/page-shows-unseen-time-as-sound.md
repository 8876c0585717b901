# The live page showed a time that it did not see as free of faults

**Found by** a tester, a model, in Chromium at 0.3.0.

**Showed:** a gateway that was off while `view` was stopped was shown as working, and so was one that had not answered yet.
**Cause:** a gateway's state lasted until the next change that the observer was told of.
**Fix:** `view` notes its own pauses of over a second. The gateways are "not known" in those and until they first answer, and Events lists the pause.
**Cost:** None.
**Test:** `LiveSource.ATimeThatItDidNotSeeIsShownAsNotKnown`, and `test_values.py` in Chromium.
