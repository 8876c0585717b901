# A Sparkplug bridge that restarted forgot a hung host's last rows

- **Found by** a tester, a model.
- **Showed as** 32 of 178 readings missing, or 60 of 324 if only the bridge's connection was down when the will came.
- **Cause.** The places to go back to were only in memory, and the host's session was forgotten with the connection.
- **Fix.** The place file has the host's session, and the last place that it is known to have had. The node goes back there as soon as it learns that the session has ended.
- **Cost.** The last `--resend` seconds come again whenever the host's session ends, also at its planned stop and at a broker's outage.
- **Test.** `SparkplugNode.ANewNodeGoesBackToWhatTheHostOfTheLastHadOnlyIfThatSessionHasEnded`, `WhatABrokerHeldAsItDiedComesAgainHoweverLongItIsGone`, and `SparkplugPlace.KeepsWhatTheHostIsKnownToHaveHad`.
