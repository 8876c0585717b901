# A silent name server blocked every dial

Found by a tester, a model.

**How it showed.** With one gateway named and dead, and the name server silent, two gateways that were dialled by number did not find each other for over 90 s.

**Cause.** Every dial queued for Asio's one resolver thread, and look-ups came faster than they timed out. A planned restart's fork waited for that thread too.

**Fix.** `HostAddresses` parses a number, and looks a name up on a thread of its own, one look-up at a time. Dials use the last answer meanwhile.

**Cost.** After a name's address changes, one dial goes to the old one.

**Test.** `Names.*`.
