# Behind a slow link, `watch` never marked a dead flow

Found by the clients' tester, a model. The fix of `old-statuses-readmit-dead-flows-in-watch.md` caused it.

**How it showed.** With 0.53 s each way to one gateway or to all, flows stayed `pending` long after their devices had died.

**Cause.** Each late word made the observer listen for 3 s more, and while it listens it shows no mark of its own. That was meant for a backlog, which ends.

**Fix.** Only words from before the observer caught up prolong the listening. That alone would leave valves unmarked, since an observer can't judge them. So a word that is 1 to 2 s old may bring a mark, but no promise, and changes nothing that came in time.

**Cost.** Behind such a link a sound valve is `pending`, and a sensor is judged by how late its readings reach the watcher. A mark may be shown up to 2 s after it has ended, or 5 s if the controller goes just then.

**Test.** `SlowLink.*`.
