# A valve that lost its `.boot` file obeyed a replaced controller

Known as a stated limit. It was shown in a test of the valve, not on real processes.

**How it showed.** With an empty or restored flash, a valve obeyed whichever controller it heard first, even one behind a partition that had been replaced.

**Cause.** Only the flash held the fence.

**Fix.** A controller that the valve has obeyed marks its commands, unless a majority of the gateways has given it their checkpoints and has answered within 1.3 s. A valve refuses a marked command of a term above its fence.
A takeover by bid goes through a majority, so a controller that hears one knows of it. At first the rule held after every start, which [stopped sound valves](restarted-valve-deaf-with-half-the-gateways.md). That file says what the narrower rule leaves.

**Left.** `take_over` needs no majority. If it is used behind a partition and the valve then loses its flash, the controller on the majority's side is obeyed again.

**Cost.** On the minority's side of a partition, a valve that has lost its flash needs a new takeover. The mark is only in the seal, so a valve tries both, which doubles a forger's odds.

**Test.** `LostFence.AValveWithAnEmptyOrOldFlashObeysAForgottenControllerOnlyIfThatHearsMostGateways`.
