# A planned restart made the Modbus server refuse writes

- **Found by** the clients' tester, a model.
- **Showed as** 6 and 9 writes that got exception 0A in four restarts. None of them was sent, and no watchdog fired.
- **Cause.** A write needs `FlowStatus::reachable`, which is false while the valve's gateway restarts.
- **Fix.** While a gateway restarts, a write waits as it does for a vacant valve, within D and 200 ms. It is answered once it is sent, or gets 0A if the gateway is not back by then.
- **Not chosen.** Calling the valve reachable would let the command wait in the controller. But the write would be answered first, and its command might never be sent.
- **Figures.** In nine restarts, with a write to each valve every 20 ms, 11 of 1,044 writes were refused before. Now none of 1,032 was.
- **Tests.** `BlockWrite.WaitsForAGatewayThatRestartsButNotPastItsTime` and `PlannedRestart.IsShownUntilItsGatewayIsOverdue`.
