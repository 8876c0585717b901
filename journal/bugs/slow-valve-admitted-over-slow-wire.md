# A slow valve stays admitted over a wire that is slower than its deadline

**Found by** a tester, a model, at e561e183.

**Showed:** with 400 ms from the controller to the gateways and D = 250 ms, a valve with a period of 30 s stayed admitted for 30 s. Its mark then blamed interference. 2 of 2 runs, and 1 of 1 at 0.3.0.
**Cause:** `Surroundings::too_far_gateway` judges only sensors.
**Fix:** none yet.
**Cost:** None.
**Test:** `WiredFaults.KnownIssueASlowValveStaysAdmittedWhenTheWireSlowsDown`.
