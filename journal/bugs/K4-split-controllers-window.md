# Split controllers overdrew a valve's window

- **Found by** the fault swarm, and listed as a limit. The tester of clients' records, a model, showed it live.
- **Showed as** 30 promised misses of 20.
- **Cause.** One gateway was enough to promise, and the newer controller charged a guess of one outage for all that the older might spend.
- **Fix.** Promises need a majority and a confirmed escrow, and the guess is gone. Two bench tests asserted that guess, and now assert that the charge covers what the minority missed, and that it promises nothing more. See [budgets-by-majority.md](../budgets-by-majority.md), also for the cost.
- **Test.** The story `Budgets.TwoControllersThatCannotHearEachOtherShareOneWindow`, and `Budgets.AControllerWithAMinorityOfTheGatewaysCommandsButPromisesNothing`.
