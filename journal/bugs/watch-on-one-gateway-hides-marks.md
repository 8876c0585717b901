# A `watch` that reached one gateway of three missed the controller's marks

- **Found by** the clients' tester, a model.
- **Showed as** `admitted` for up to 30 s of 30 while the controller had the flow marked.
- **Cause.** Statuses go to two gateways in turn. A beat takes three turns, so with three gateways they were always the same two. Even a fair turn would have left out a third of them.
- **Fix.** An observer that lacks two or more gateways tells two of the rest, whose pulses then ask controllers for every status.
- **Not taken.** To send them to all gateways would multiply a large site's traffic to its observers by 30.
- **Cost.** Up to two more copies of each status for such an observer. Gateways and controller must be of this release.
- **Not traced.** 400 ms after a pause of 3 s of the controller, such observers had yet to show some of its marks. Observers that hear every gateway were not tried in that case.
- **Test.** `Observers.ThatHearOneGatewayOfThree*`.
