# Slow valves stayed admitted while their commands went to a gateway whose antenna had failed (fixed)

**Found by** a tester, a model, on a live plant at 1f756eb5.

**Showed.** One gateway of three lost its radios, while its process and wire stayed up. Valves with a period of 10 s were soon heard by the others, and were not marked until a command was lost. Commands sent 3.1 s and 4.0 s after the fault were promised and lost, though a mark is due within 2 s. In the simulator that happens up to 7 s after it. If the gateway is killed instead, none is.

**Cause,** from reading the code. A valve's heartbeats renew its lease through any gateway. The failed one goes on announcing its planned way down, in `report_ways_down`, until it stops being ready after 5 s or more. `RoutesDown::best` does not ask whether that gateway still hears the valve.

**Fix.** [A valve's lease rests on proof that commands reach it](../downlink-lease.md).

**A second cause.** The story lost promised commands more than 2 s after the fault on every seed, and then still did on 8 of 40, all between 5.7 and 7.4 s. One seed was traced. The valve had been marked, and had returned through another gateway.
At 5.7 s that gateway withdrew its way down, and in the same instant the failed one offered a fresh one, which it withdrew 0.6 s later. That is too short for a lease to end, and no other way was on offer.
So the rest lies in the changes of plan around the moment at which a deaf gateway stops being ready. It was taken for closed at first, on the story's one seed and eight of another layout.
A whole plan had tried the failed gateway's other links, of which no loss had been reported. [A gateway that hears nothing now offers no way down](../mesh-trusting-gateways.md).

**Tests.** `SlowValve.*`, and `Rejoining.AFailedAntennaCostsSlowValvesNoPromisedCommandAfterTheirMarks`.
