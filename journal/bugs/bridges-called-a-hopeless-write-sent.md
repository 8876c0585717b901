# The bridges answered a write as sent when it could no longer reach its valve in time

- **Found by** a tester, a model.
- **Showed as** 20 of 20 single OPC UA writes that were answered as sent and moved nothing, with the server 25 ms from its gateways and a D of 100 ms. 0.4.0 delivered them, by giving each a whole D once its valve was taken.
- **Cause.** Taking the valve costs a round trip, which now comes out of D. `may_send` asked only whether any of D was left.
- **Fix.** `FlowStatus::least_delay` is what the best route's wire and hops take at the least. All three bridges refuse a write that has less left. Its valve stays taken, so a repeat goes.
- **Cost.** Such a single write still does not move its valve: the round trip, the way there and the doubt about the gateway's clock come to four times the wire's delay, which is all of that D.
  Only taking valves before they are written to would help, and that would keep them from other controllers.
  With a D over 400 ms, the limit of 200 ms on a write's wait also refused some that had the time. The round trip for the votes no longer counts towards that limit (`QueuedWrites.OneThatTakesAFarValveWaitsForTheVotesWhileItsDeadlineAllows`).
  Dating the write from the taking would pass the rest, but the valve would then move later than D after the request, which the manual rules out.
  A write with a few milliseconds more than the least is sent and may still miss. Refusing by the route's bound instead would stop all writes to a degraded valve.
- **Tests.** `QueuedWrites.OneThatHasNoTimeLeftOnceItsValveIsTakenIsRefusedAndTheNextGoes` and `WiredFaults.AValvesLeastDelayFollowsTheWire`.
