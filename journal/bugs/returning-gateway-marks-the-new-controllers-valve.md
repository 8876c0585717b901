# A returning gateway marked a valve that another controller ran

- **Found by** a tester, a model, with `G12_stays_marked` on seed 9507.
- **Showed as** history that ended on `degraded`, while the new controller had 258 of 258 commands confirmed.
- **Cause.** The gateway was off during a takeover, and came back just after the old controller's end. It took every controller that its note lacked for one that had started after that end.
- **Fix.** If its peers heard the old controller over 1.5 s later than it did, it leaves the flows of later controllers to those peers, which know whether the two overlapped.
- **Cost.** Such rows come from one gateway fewer.
- **Test.** `SilentController.LeavesNoMarkOnASensorOfAStandbyThatStartedWhileAGatewayWasOff`.
