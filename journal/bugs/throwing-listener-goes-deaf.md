# One exception left a link deaf

Found by the library's tester, a model.

**How it showed.** An application caught a listener's exception and ran the loop again. That gateway was never read again, and was called lost.

**Cause.** The exception skipped the link's next read. It also skipped the setting of the logic's timer, and dropped the rest of the controller's notices, marks and results among them.

**Fix.** Each of the three goes on from where it was at the loop's next turn. Devices share the first two.

**Cost.** None.

**Test.** `Links.GoOnWithTheNextMessageAfterAHandlerHasThrown`, `Waker.WakesItsLogicAgainAfterThatHasThrown`, `Listeners.OneThatThrowsCostsNobodyANotice`.
