# A gateway that was back in 140 ms had no way to its valves for 1.3 s

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** In about one start of six, 13 commands running were not sent, and the valves were marked `no_route`.

**Cause.** Peers take a gateway out of the plan after 200 ms of silence, counted from its last status. That may be 50 ms older than its stop, and the new links take a while too.
Once out, it waits a second before it plans. I first suspected that its report of routes was lost, but that would have cost 750 ms.

**Still open.** I made the silence count from the end of the link, in `Coordinator::on_peer_link`. In the simulator, 15 restarts then marked the valves only from 200 ms away, and not from
160 ms. The tester's script showed nothing in 30 starts, where it had at the sixth. But that also keeps a gateway that crashes again and again in the plan, and swarm seed 37 then left a sensor
`device_silent` for over a minute, for a reason that I did not trace. So it was taken out again. The next thing to try is a last status as a gateway leaves in order, which changes nothing for a crash.

**Test.** `QuickStart.KnownIssueAGatewayThatIsBackWithin200MsMayLoseItsCell`.
