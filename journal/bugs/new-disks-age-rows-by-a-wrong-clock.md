# New disks aged rows by a clock that had since been set right

**Found by** a tester, a model.

**Showed.** Clocks that were 744 s slow were set right, and the disks were then replaced in turn. All readings were gone after 145 s of their 864 s.

**Cause.** A disk that sees a leap adds it to its rows' lives as a gain. A new disk had no gain, and a page did not tell it the sender's.

**Fix.** A page has the sender's gain, and so its rows' true age. The receiver raises its own gain until they have as long to live as they had there. For a leap beyond the largest gain, it sets its age clock back too, as the sender's is.
Putting the leap into the births [was tried, and spoilt their order](../size-account.md).

**Cost.** The gain is the whole disk's, so its other rows outstay `--keep-days` by as much as the sender's do. A sender of 0.4.0 tells no gain.

**Tests.** `LeapBeforeNewDisks.ShortensNoRowsLife` and `RealStores.*`.
