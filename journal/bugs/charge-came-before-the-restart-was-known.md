# After a power cut, `on_charge` gave a restarted valve's old command

- **Found by** a tester, a model, on real processes.
- **Showed as** a slow valve that jumped to the 80 from before a power cut of the whole plant, in 3 of 3. The controller followed the manual.
- **Cause.** `on_charge` came with the votes, a second after the gateways' start, and with what their disks recalled. The valve [reports its restart](../valve-state.md#restarts) up to 2 s after it has rejoined.
- **Fix.** If the valve has not been heard since all gateways started, and still has a `last_confirmed`, then `on_charge` and all commands wait. They go once it has reported a restart, has been heard for 2.5 s, or its watchdog has run out.
- **Not chosen.** An empty `last_confirmed` would step every valve that ran on. A restarted valve's lower serial proves nothing if its last command was the one that wrote its fence.
- **Cost.** After a blackout of the gateways, a new controller commands a valve that ran on 2.5 s later. A watchdog that ends in that time fires.
- **Left.** A valve that restarts while the gateways run keeps its `last_confirmed` until its report arrives, as does one whose report is lost for longer than the wait. The manual says so.
- **Test.** `ChargeAfterAPowerCut.*`.
