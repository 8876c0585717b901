# A standby waited 8 s for a valve whose only gateway had lost the primary

**Found** by a tester, a model. One cable was cut, and the valve had no command for 7.6 to 9.5 s.

**Cause.** Two waits added up. The gateway sent its devices away for 5 s, in the hope that they would find the primary elsewhere. Then the standby gave the holder 2 s to learn of the way that had come back.

**Fix.** A gateway that hears a controller takes its devices back after 3 s. A standby counts the holder's 2 s from its first word that it has no way, if the way is only through gateways that have long been heard and do not hear the holder. The gap was then 4.1 s, in one live run.

**Cost.** A cell that has another way, but needs over 3 s to take it, now comes back to the gateway that lacks the primary, and its valves go to the standby. How often that happens in a large plant was not measured.

**Test.** `SplitControllers.TheStandbyDoesNotWaitAgainOnceTheGatewayHasTakenTheValveBack` and `Serving.AGatewayThatHearsOnlyTheStandbyTakesBackDevicesThatHaveNowhereToGo`.
