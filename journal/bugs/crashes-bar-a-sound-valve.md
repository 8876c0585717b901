# A controller's death kept a valve out that had missed nothing

- **Found by** a tester, a model, on the real programs.
- **How it showed.** Nine kills cost an idle valve at 10 s 18 of its 20 misses, and it was refused for 2,000 commands. One freeze of a primary cost a valve at 20 ms as many, so that its standby was refused it.
- **Cause.** `ValveFlow::unsaved` allowed for two commands in flight at any pace, and for those of 0.3 s more if the controller is not seen to stop. Nothing gives a valve's assumed misses back.
- **Fix.** [A smaller escrow](../downlink-lease.md#a-valves-escrow).
- **Limit.** A command that the program offered as it died leaves no trace, so each death still costs one or two assumed misses, and a freeze up to a quarter of the budget more.
- **Tests.** `LateStates.NineCrashesOfItsControllerDoNotKeepAnIdleValveOut` and `LateStates.AStandbyIsPromisedAFastValveWhosePrimaryFroze`.
