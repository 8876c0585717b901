# A flow whose readings were all withheld stayed admitted

Found by the library's tester, a model.

**How it showed.** A listener took 130 ms for one flow, so the next flow's readings all expired behind it. That flow was marked after 10 s, and readmitted 3 s later.

**Cause.** A reading counts as on time when it is queued for the listeners. Withholding it added a miss to the window and the ledger, but not to the silence watch or the trial, and left what it had earned.

**Fix.** All of those take the reading back. After a listener has blocked, every reading that has expired is taken back before any rule runs: otherwise a block of 500 ms let the silence watch
clear its oldest miss against a reading that was about to be withheld. A flow is readmitted only once a reading has reached every listener.
Counting at the callback was rejected, since the losses that a later reading of the same batch shows would then be entered out of order.

**Cost.** A pass over the waiting notices after each listener that takes over 1 ms.

**Test.** `Withheld.*`.
