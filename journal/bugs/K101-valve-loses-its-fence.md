# A valve that lost its `.boot` file obeyed a replaced controller

Known as a stated limit. It was shown in a test of the valve, not on real processes.

**How it showed.** With an empty or restored flash, a valve obeyed whichever controller it heard first, even one behind a partition that had been replaced.

**Cause.** Only the flash held the fence.

**Fix.** A controller marks its commands unless a majority of the gateways has given it their checkpoints and has answered within 1.3 s. After each start, a valve refuses marked commands until it has had another.
A takeover by bid goes through a majority, so a controller that hears one knows of it. The valve can't tell an old flash from a current one, so the rule holds at every start.

**Left.** `take_over` needs no majority. If it is used behind a partition and the valve then loses its flash, the controller on the majority's side is obeyed again.

**Cost.** A valve that restarts can't be commanded from the minority's side of a partition, where nothing is promised anyway. The mark is only in the seal, so a valve tries both, which doubles a forger's odds.

**Test.** `LostFence.AValveWithAnEmptyOrOldFlashFirstObeysOnlyAControllerThatHearsMostGateways`.
