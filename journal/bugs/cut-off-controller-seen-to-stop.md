# A controller that was cut off and then killed was "seen to stop"

- **Found by** the tester of the record, a model, on real processes. It came with [budgets by majority](../budgets-by-majority.md).
- **Showed as** 27 promised misses of 20, after three restarts of a controller that had lost its majority. Each successor charged 3 or 4 for 6 real misses.
- **Cause.** A gateway listed a controller as stopped if it had heard it just before the close. The smaller charge is right only if all that the controller had to save has arrived, and one without a majority still beats, but saves nothing.
- **Fix.** A gateway lists a controller only if its last word was a batch of checkpoints. One that holds a checkpoint back says so on every link, and that word comes before the close.
- **Not taken.** To ask for a fresh round trip at the close fails if only the way to the gateways is held up, since the late beats echo fresh pulses. To hold a controller without a majority to the smaller escrow would mark flows at every hiccup.
- **The same rule marked valves** at a planned restart, with one gateway of four off: two closed links were witnesses enough, so the controller kept to the smaller escrow. A stop now takes a majority of witnesses, which a controller that promises always has.
  With one of three off, the restart of another still left only the smaller escrow. A controller with no link to spare now saves the larger figure for both ends.
- **Cost.** One new message. A controller that dies just after a loss of its majority is charged its whole escrow. So are the valves of one that dies with no link to spare.
- **Test.** `Budgets.AControllerThatIsHeardButCannotSaveIsNotSeenToStop`, `Stops.AreToldOnlyOfAControllerThatWasTalkingAndSavingToTheEndAndHasNotComeBack`, `Budgets.WithOneGatewayOf*`.
