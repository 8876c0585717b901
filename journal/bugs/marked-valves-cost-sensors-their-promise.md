# Marked valves that borrowed appointments got sound sensors marked

- **Found by** the tester of the fix for starved valves, a model.
- **Showed as** a promised share of 0.64 for sensors beside six marked valves of priority 3, where 0.4.0 had 1.00.
- **Cause.** That fix limited a link's borrowed tries and not its commands, and weighed no priority.
- **Fix.** A link lends to a dozen commands a second, by lots, and needs a wider margin for readings of a higher priority: see [the decision](../idle-appointments.md).
- **Cost.** Marked valves behind one full relay share a dozen commands a second.
- **Test.** `StarvedValves.SeveralShareADozenCommandsASecondAndLeaveTheRelaysTimeToListen` and `Lending.ToALesserValveNeedsMoreTimeInHand`. The tester also found the changed forwarding test less strict, so it now has ordinary readings and all four cases. The story of the valve's trial became a gate: on 6 seeds of 100 the valve gets its trial, is marked later and then has no room.
