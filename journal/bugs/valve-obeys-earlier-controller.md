# When a split healed, a valve obeyed an earlier controller after a later one

**Fixed** wholly since [the valve orders its controllers](../fencing.md#the-valve-alone-puts-controllers-in-order), with the test `CrossedTakeovers.NorIfTheValveCrossesTheStandingSplitUnheard`. The rest of this page is from before that.

- **Found by** the tester of the record, a model.
- **How it showed.** A standby beside two gateways of five took a valve that it could not reach. Four seconds later the primary restarted beside the other three, took the valve and moved it. As the split healed, the valve went over to the standby in 3 of 6 turns, with no new `on_charge`.
- **Cause.** Both began the same round, so the random bits of their terms decided. A term orders only takeovers that know of each other.
- **Fix.** Three rules.
  - A controller takes a valve only when it has listened for 250 ms to a majority of the gateways, or to one that has a way to the valve.
  - A charge that the valve has never obeyed ends when the valve shows a term that was unknown at the takeover. That covers the mirror image, where the majority's side has no way. The controller may take the valve again, with a new `on_charge`.
  - Such a charge sends nothing through a gateway that has just come back, until the valve has been heard or 2 s have passed.
- **Not taken.** To rank a majority's term above a minority's leaves the mirror image. To put the date into the term leaves too few random bits for two standbys that take over in the same second, and one wrong clock would use the terms up.
- **Left open.** A valve that moves by radio to the other side of a standing split may get a command there before its word is heard.
- **Cost.** An untried charge can lose the commands of one heartbeat after a split.
- **Tests.** `SplitControllers.OneWithNoMajority*` and `CrossedTakeovers.TheEarlier*`. `KnownIssueAValveThatCrosses*` shows what is left.
