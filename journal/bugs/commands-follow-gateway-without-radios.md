# A gateway that had lost its radios went on taking a valve's commands

- **Found by** the tester of the record, a model.
- **How it showed.** A valve got no command for 39 s to over 80 s, while its gateway read `working`.
- **Cause.** Only the log and the metrics were told of the lost link. No frame ended, so no link counted a failure, and the mesh went on offering its ways down.
- **Fix.** After 500 ms without that link the gateway is not ready, stops serving and offers no way down. Its disk still takes copies.
  That holds only while a peer has radios. If none has, no device can do better, and `no_replica` would send the engineer to the disks.
- **Cost.** None.
- **Tests.** `Pulses.OfAGatewayThatHasLostItsRadios*` and `StayReadyWhileNoGatewayHasRadios`.
