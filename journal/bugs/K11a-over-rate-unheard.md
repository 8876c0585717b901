# A sensor over its rate overdraws its window while it can't be heard (a limit of the fault model)

- **Found by** the fault swarm. The tester of clients' records, a model, showed it live.
- **Showed as** 173 promised misses of 100.
- **Cause.** Silence is charged at `min_period_ms`.
- **Fix.** None is possible in the controller. Until the mark, it sees the same silence from a sensor that keeps its rate and from one that sends any number of readings, so it would have to mark every flow at once. The device knows its rate but has no way to say so.
  Exactly: a flow with b misses left that may stay admitted through any silence at all is overdrawn by a sensor that offers b + 1 readings in it.
- **Tried in the controller.** To charge a silence at five times the stated rate, which is what the tester's sensor sent. 100 misses then last 1 s, no longer than the gap between a calm sensor's heartbeats, and 77 of the bench's 315 tests failed.
  A sensor at six times its rate would still overdraw. It was undone.
- **Tried at the device.** To hold the excess back or refuse it does not help: a reading counts from when its application offers it, accepted or not. The device can tell that application, though, which went on holding `admitted`
  while its readings were dropped. It now says `degraded` from the fifth reading too many (`Grants.ASensorOverItsRateMarksItselfWithoutTheControllersWord`). The controller's window is overdrawn as before.
- **Why no design can.** Let a flow be admitted at time t with b misses left, and let its radio fail then. Any design that admits a flow for more than an instant keeps it admitted for some time e > 0 without news.
  The application offers b + 1 readings within e. Each is promised, since that goes by what the controller's application was told. Each counts, since a record has every message that was offered, accepted or not. None can arrive.
  Neither end's conduct enters into this. Restarts that each bring a reading at once are the same case. Only a `send` that blocks its caller could slow the offers, and that stops the device's other flows and its relaying, and does not bind a program that restarts.
- **Heard, and still overdrawn (fixed).** In swarm seed 1200738, three readings 32 ms apart arrived just before the silence, and the device's own word of that was lost. The controller went by the longest that their gaps could have been, about 80 ms.
  After two short gaps running it now goes by the shortest (`Budgets.ASensorWhoseLastReadingsShowedAnExcessKeepsItsWindow`, which had 52 misses of 20).
- **Test.** `Budgets.LimitASensorOverItsRateOverdrawsItsWindowWhileItCannotBeHeard`, expected to fail.
