# A 30 ms flow could not find out that the air was quiet

Found by the swarm, on seed 77, and traced by a model. It is a fifth cause beside [the earlier four](K3-hurried-flows-stay-out.md).

**Showed as** a sensor next to a gateway that lost nothing for half a minute, and after a slow disk lost a quarter of its readings for good.

**Cause.** A node contends freely only where over 0.9 of its tries find the receiver free. Between tries, that estimate sinks towards its first guess of 0.65.
A ration of five tries a second, spread over four radios, holds it at about 0.89 even if they all succeed. So a node that had once fallen under 0.9 stayed there, and its readings waited for appointments.

**Fix.** While one of its own readings has less than a cycle, a node goes by the estimate without that sinking, which forecasts already use. Failures lower that as before. Relayed readings are left alone, since any reading that is late enough would count.

**Result.** That flow lost about 1% after the fault, not 25%.

**Wrong guess.** That the heavy flow of this seed was to blame. The loss began before it opened.

**Test.** `Contending.IsNotRationedForItsOwnHurriedReadingsWhileAllOfItsFewTriesSucceed`.
