# A controller that was paused wrote that healthy gateways and devices were silent

Found by a tester, a model.

**Cause.** The first fresh pulse ended `no_gateway`. Leases had run out while the controller was deaf, so the mark was restated as `device_silent` at once.

**Fix.** `no_gateway` stays a mark's cause until gateways have been heard for 2 s, the time in which any device is heard. My first fix missed that gateways answer one after another, so that the mark became "bring back GW-1 or GW-2": that cause now waits 0.3 s. Only the cause is held: admission is not.

**Cost.** A device that died in an outage of the gateways is named up to 2 s later.

**Test.** `Observers.AControllerThatWasPaused*`.
