# A controller's death can keep a valve out that has missed nothing (open)

- **Found by** a tester, a model, on the real programs.
- **How it showed.** Nine kills cost an idle valve at 10 s 18 of its 20 misses, and it was refused for 2,000 commands. One freeze of a primary cost a valve at 20 ms as many, so that its standby was refused it.
- **Cause.** `ValveFlow::unsaved` allows for two commands in flight at any pace, and for those of 0.3 s more if the controller is not seen to stop. Nothing gives a valve's assumed misses back.
- **Not attempted.** The gateways' receipts could give back the commands that they carried, and a slow valve's escrow could be one. A command that the program offered as it died leaves no trace, so one miss would stay for each death.
- **Tests.** `LateStates.KnownIssueNineCrashesOfItsControllerKeepAnIdleValveOut` and `LateStates.KnownIssueAStandbyIsRefusedAFastValveWhosePrimaryFroze`.
