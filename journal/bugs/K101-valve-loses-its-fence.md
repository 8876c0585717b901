# A valve that lost its `.boot` file obeyed a replaced controller

Known as a stated limit. It was shown in a test of the valve, not on real processes.

**How it showed.** With an empty or restored flash, a valve obeyed whichever controller it heard first, even one behind a partition that had been replaced.

**Cause.** Only the flash held the fence.

**Fix.** After a start, a valve [goes on only with a controller that hears every gateway](../fencing.md#the-valve-alone-puts-controllers-in-order). Any other takes it again.

**Tried first.** A majority was enough, which missed a takeover on the minority's side. A refused controller did not take the valve again, which [stopped sound valves](restarted-valve-deaf-with-half-the-gateways.md).

**Cost.** While a gateway is not heard, a valve's restart costs a takeover. The mark is only in the seal, so a valve tries both, which doubles a forger's odds.

**Tests.** `LostFence.AValveWithAnEmptyOrOldFlash*` and `Vouching.*`.
