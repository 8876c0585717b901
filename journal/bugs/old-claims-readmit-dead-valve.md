# After a pause, an observer said that a dead valve was `admitted`

Found by a tester, a model: MQTT published it when a paused gateway, or the bridge itself, went on.

**Cause.** Claims had no date or order, so those that had lain in a socket passed for news.

**Fix.** They carry a number, and the earliest time that they can have been sent, converted at each hop like a reading's. An observer drops those that are over 1 s old, or not later than one that it has. Controllers treat claims as before: for fencing, an old one errs on the safe side.

**Cost.** 16 bytes a message, which is encoded for each gateway. An observer whose wired way from the controller takes over about 0.5 s believes none.

**Test.** `Observers.ClaimsThatLay*`. The one for a gateway's socket at first passed without the fix. A gateway passes nothing to a client that it has not heard for a second, so the order in which it reads its sockets after a pause matters. The test now fixes that order.
