# A primary that was restarted at once shared the valve with its standby

- **Found by** the library's tester, a model.
- **Showed as** two controllers in charge in 17 of 60 restarts.
- **Cause.** Both waited the same 600 ms from nearly the same moment, and the first claim waited for the next beat.
- **Fix.** A claim goes out at once. A controller that has only begun to listen waits 300 ms more if it hears another, and of two that have been listening the higher instance waits 150 ms more. That is the cost, for a takeover or a `send` beside other controllers.
- **Test.** `Budgets.APrimaryThatIsRestartedAtOnceLeavesTheValveToTheStandby`, `Budgets.OfTwoStandbysOnlyOneTakesTheValve`.
