# A distant controller never admits a slow sensor

- **Found by** the tester of the record, a model, with a proxy that delayed the controller's links.
- **Showed as** sensors with D = 2 s and no miss that stayed refused, as `on_trial` or `no_replica` by turns: those of 1 s at 350 ms each way, and those of 4 s at 300 ms. 0.1.0 admitted both.
  From 250 ms each way a sole controller's valve is also refused as `other_controller`, as in 0.1.0.
- **Likely cause,** read and not traced. A trial passes only while news is under 1.2 s old, which is for a part of each period. The escrow is withdrawn 0.5 s after that, before the round trip has confirmed it.
- **Fix.** None was tried, for lack of time. [The earlier fix](bug-distant-controller-refuses-every-flow.md) covers only faster sensors.
- **Test.** `Budgets.KnownIssueADistantControllerNeverAdmitsASlowSensor`, expected to fail. The valve has no test.
