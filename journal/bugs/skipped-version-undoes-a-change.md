# An unconfirmed proposal that skipped a version undid a later change

**Found by** a model, while it fixed [rival lists](../rival-lists.md).

**Showed.** One gateway had saved version 3 at a power cut. The others confirmed a version 2, and lost it when that gateway returned.

**Cause.** Saving lists is a vote for their version, and version 3 had no rival.

**Fix.** A gateway gives a proposal the next version, whichever it asks for. Letting tentative lists give way to a lower confirmed version was the other option, but a majority may have saved them without this gateway's knowing.

**Cost.** `directory().version` may be lower than the one that was proposed. A controller of 0.3.0 repeats a proposal until it sees its number, and at first it was let keep that, with the bug. Now it alone is told that number, once its lists are confirmed. It takes the next change 2 s late, as lists that the plant has gone back to.

**Test.** `AnUnconfirmedProposalThatSkipsAVersionUndoesNoChange` and `AReleasedController*`.
