# New disks aged rows by a clock that had since been set right

**Found by** a tester, a model.

**Showed.** Clocks that were 744 s slow were set right, and the disks were then replaced in turn. All readings were gone after 145 s of their 864 s.

**Cause.** A disk that sees a leap adds it to its rows' lives as a gain. A new disk had no gain, and a page did not tell it the sender's.

**Fix.** A page has the sender's gain, and so its rows' true age. The receiver raises its own gain until they have as long to live as they had there. What is beyond the largest gain goes into their births.
Putting it all into the births was dropped on paper: rows from after the leap have no age yet by the sender's clock, so they would all be born at once, and a full log would drop the newest first.

**Cost.** The gain is the whole disk's, so its other rows outstay `--keep-days` by as much as the sender's do. A sender of 0.4.0 tells no gain.

**Tests.** `LeapBeforeNewDisks.ShortensNoRowsLife` and `RealStores.*`.
