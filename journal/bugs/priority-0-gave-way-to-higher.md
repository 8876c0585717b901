# Flows of priority 0 were told that they gave way to higher ones

Found in the case `priority0-overload`, whose flows all have priority 0.

**Cause.** The reason for `shed` was one sentence, which blamed "flows of higher priority". But a level also sheds by lot within a priority, and a spare flow gives way to any promise. The controller is not told which it was.

**Fix.** The reason says what is known: the path has no room for all its flows, and this one gave way. So do the reason after a gateway's loss and the heading in reports.

**Test.** `Status.AFlowOfPriority0ThatWasShedIsNotToldOfHigherOnes`.
