# `watch` and the page took their own stall for an outage

Found by the testers of the connectors and of the page, both models. Behind `less`, or after SIGSTOP, all 69 flows were shown as degraded, with misses and a spent budget.

**Cause.** On waking, the mirror found its keeper silent before it had read a socket, and fell back on the observer's own verdict, which was about its own deafness.

**Fix.** A gap of over 0.8 s between its own beats, or a keeper that is heard only late, makes it listen afresh: marks stand, and other flows are `pending`, with a reason, until the keeper states them. Keeping `admitted` meanwhile would have been quieter, but may be false for 2 s. The budget shown is the keeper's. The page counts no gap in serials that spans a stall of its own. When a keeper goes, the observer's own state counts from then, and not from its older `since`, which had erased marks from the page's past.

**Cost.** With `mirror`, `admitted` can be followed by `pending`. A sensor's budget is up to 2 s old. With no controller at all, the readings that the observer missed still count against its own budget.

**Test.** `Observers.AWatchersOwnStall*`, `Observers.AWatcherThatStalled*`, `LivePast.APauseOfTheViewer*`, `LivePast.AMarkStays*`.
