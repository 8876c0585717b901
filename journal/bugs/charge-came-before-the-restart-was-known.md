# After a power cut, `on_charge` gave a restarted valve's old command (open)

- **Found by** a tester, a model, on real processes.
- **Showed as** a slow valve that jumped to the 80 from before a power cut of the whole plant, in 3 of 3. The controller followed the manual.
- **Cause.** `on_charge` came with the votes, a second after the gateways' start, and with what their disks recalled. The valve [reports its restart](../valve-state.md#restarts) up to 2 s after it has rejoined.
- **Tried.** If the valve has not been heard since all gateways started, and still has a `last_confirmed`, then `on_charge` and all commands wait. They go once it has reported a restart, has been heard for 2.5 s, or its watchdog has run out.
- **Not chosen.** An empty `last_confirmed` would step every valve that ran on. A restarted valve's lower serial proves nothing if its last command was the one that wrote its fence.
- **Cost.** After a blackout of the gateways, a new controller commands a valve that ran on 2.5 s later. A watchdog that ends in that time fires.
- **Left.** A valve that restarts while the gateways run keeps its `last_confirmed` until its report arrives, as does one whose report is lost for longer than the wait. The manual says so.
- **Why that was undone** (it is e40d5dc6). Its tester, a model, restarted the controller together with one gateway. The wait let a running valve's default watchdog run out in 3 of 6 rounds, and those of 9 of 18 valves if all gateways restarted. Without it none did.
  The old command also still came: in 24 of 24 calls to a standby that survived a cut of 0.2 s, and in 6 of 12 if the controller started 3 s after the gateways.
- **What a fix needs.** A valve's first proof should say whether it has obeyed anything since its start, so that nobody has to wait.
- **Tests.** The two known issues of `ChargeAfterAPowerCut`.
