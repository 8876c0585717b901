# A planned restart makes the Modbus server refuse writes (open)

- **Found by** the clients' tester, a model.
- **Showed as** 6 and 9 writes that got exception 0A in four restarts. None of them was sent, and no watchdog fired.
- **Cause.** A write needs `FlowStatus::reachable`, which is false while the valve's gateway restarts, though a command would wait for it.
- **Not tried.** A write could wait for the gateway as it waits for a bid, within D and 200 ms. The status would have to say that the gateway is restarting.
- **Test.** `KnownIssueAValveSeemsOutOfReachWhileItsGatewayRestarts`, expected to fail.
