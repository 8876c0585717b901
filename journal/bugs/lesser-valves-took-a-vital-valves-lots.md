# Marked valves of priority 3 took a marked vital valve's turns to borrow

- **Found by** the tester of the second fix for starved valves, a model.
- **Showed as** 0.22 of the commands of a valve of priority 0, against 1.00 without six lesser ones.
- **Cause.** The lots ignored priority.
- **Fix.** Priority 0 draws first, and the others share what it leaves. A rate for each priority would cost a relay 1 KiB more.
- **Cost.** Priorities 1 to 3 still draw as equals.
- **Test.** `StarvedValves.LesserOnesLeaveOneOfPriority0ItsTurnsToBorrow`.
