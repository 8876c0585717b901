# A command that waited for a bid had no time limit

- **Found by** a model that read the code for causes of [late results](late-results-and-returns-under-load.md).
- **Showed as** no result by D + 1 s, for a command that followed `open` at once.
- **Cause.** It waits for the bid, which stands for as long as a rival's does. A rival whose echoes are held up neither wins nor withdraws.
- **Fix.** Such a command ends as `not_sent` when its receipt would be due.
- **Cost.** None.
- **Test.** `Bids.ThatStayUndecidedHoldNoResultBack`.
