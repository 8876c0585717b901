# A distant controller never admitted a slow sensor or took a valve

- **Found by** the tester of the record, a model, with a proxy that delayed the controller's links.
- **Showed as** sensors with D = 2 s and no miss that stayed refused: those of 1 s at 350 ms each way, and those of 4 s at 300 ms. 0.1.0 admitted both.
  From 250 ms each way a sole controller's valve was refused as `other_controller`, as in 0.1.0.
- **Cause.** A trial passes only while news is under 1.2 s old, which is for a part of each period. The escrow was withdrawn 0.5 s after that, before the round trip had confirmed it.
  And a controller counted as listening for other claims only if a beat that it had *sent* in the last 450 ms was answered.
- **Fix.** A flow that waits for its escrow stays ready until its lease ends. Listening counts from when a new answer came, as [saving does](distant-controller-refuses-every-flow.md).
- **What that uncovered.** Two distant controllers took a valve at once, since their turns were shorter than a claim's way. Turns and a standby's courtesy now grow with the round trip. At first the span in which rivals count as alive grew too, and then both waited for the dead one.
  At 0.8 s a valve was marked, because its escrow kept shrinking to two commands in flight. It now allows for those on the wire.
- **Left open.** From about 0.9 s, the news of a sensor of 1 s is nearly as old as its lease, and a larger escrow is not confirmed in time.
- **Tests.** `Distant.*`, and `Budgets.KnownIssueAControllerWhoseAnswersTakeNearlyASecondMarksASlowSensor` for what is left.
