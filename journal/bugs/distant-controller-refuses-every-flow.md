# A controller with a round trip of 0.5 s refused every flow

- **Found by** the tester of the record, a model, with a proxy that delayed the controller's links. It came with [budgets by majority](../budgets-by-majority.md).
- **Showed as** sensors with D = 2 s and no miss that stayed refused as `on_trial`.
- **Cause.** Checkpoints went out only if a majority had answered a beat that was *sent* in the last 450 ms, which such a link never does.
- **Fix.** The 450 ms are to end saving before a takeover can begin, and a takeover counts from when claims last *came*. So a new answer within the lease counts from 150 ms before it came, if that is later than its beat. Short wires are as they were.
- **Still so.** A checkpoint has 1 s to be confirmed, so a longer round trip gives no promise.
- **Test.** `Budgets.AControllerWhoseAnswersTakeHalfASecondPromises`. `Budgets.KnownIssueAControllerWhoseAnswers*` shows what is left.
