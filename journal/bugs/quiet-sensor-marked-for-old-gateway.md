# A quiet sensor was marked for a gateway that it had left

Reported by a tester, a model, whose script was lost. On the bench, a fast sensor stopped sampling, sent heartbeats through another gateway, and was marked `gateway_lost` with no miss when its first gateway died.

**Cause.** Overdue readings are presumed lost if the gateway of the last reading is lost. Heartbeats did not count.

**Fix.** Nothing is presumed if a heartbeat since the last reading left none missing, and the device is heard through a gateway that works.
My first try asked for a heartbeat from after the next reading was due, which comes too late for the mark.

**Cost.** If such a sensor starts again and loses its readings, the lease and the budget mark it, as they would with no gateway lost.

**Test.** `Marks.AQuietSensorHasNoneForAGatewayThatItHasLeft`.
