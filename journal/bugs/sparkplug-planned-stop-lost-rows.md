# A Sparkplug host's planned stop lost rows

- **Found by** a tester, a model.
- **Showed as** 18 of 643 readings missing in three stops that unsubscribed before they said offline.
- **Cause.** A host that took its leave was believed to have missed nothing.
- **Fix.** Every end of a session goes back alike.
- **Cost.** The last `--resend` seconds come again whenever the host's session ends, also at its planned stop and at a broker's outage.
- **Test.** `SparkplugNode.AHostsWillLeaveOrNewSessionBringsTheLastSecondsAgain`.
