# A copy that came late made a starting Modbus server show an earlier value

- **Found by** a tester of [the gateways' memory](../modbus-maps.md#what-gateways-remember), a model. It was never released.
- **Cause.** A gateway dates a peer's batch as it reads it. After a pause of over 7 s, the old batches in its socket seemed later than the last values, and time counted for more than serials.
- **Fix.** Time counts only if the arrival that seems later is no copy.
- **Cost.** None.
- **Test.** `ArrivalMemory.TakesNoCopyForLaterBecauseItCameLate`.
