# A gateway that was back in 140 ms had no way to its valves for 1.3 s

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** In about one start of six, 13 commands running were not sent, and the valves were marked `no_route`.

**Cause.** Peers take a gateway out of the plan after 200 ms of silence, counted from its last status. That may be 50 ms older than its stop, and the new links take a while too.
Once out, it waits a second before it plans. I first suspected that its report of routes was lost, but that would have cost 750 ms.

**Fix.** A gateway says in its status that it is stopping in order. Its peers then give it 300 ms from the end of the link.

**What failed.** I first counted the silence from the end of every link. That also kept a gateway that crashes again and again in the plan, and swarm seed 37 then left a sensor `device_silent` for over a minute.

**Cost.** The devices of a gateway that is stopped for good move up to 150 ms later.

**Test.** `QuickStart.AGatewayThatIsBackWithin200MsKeepsItsCell`.
