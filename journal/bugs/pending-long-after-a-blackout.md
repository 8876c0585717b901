# Flows stayed pending for up to 19 s (partly open)

- **Found by** a tester, a model, in random fault runs at e561e183.
- **How it showed.** In 2 of 4 seeds, flows were pending for 11 to 19 s after opening, where 10 s is promised.
- **Cause.** The one traced case came within a minute of a blackout of all gateways, which a new controller took for a cold start.
- **Fix.** A sensor's report shows for how long it has been sending. Gateways take that for the plant's age if it is greater than their own.
- **What remains.** Until the first report after a blackout, nothing tells it from a cold start. In a plant with no sensor, nothing ever does. To refuse after 9 s in every cold start would close that gap, and raise an alarm for nearly every flow. The other seed was not traced, and neither was played again.
- **Cost.** Where sensors are switched on long before the gateways, flows that are slow to join are refused for a while, and no longer pending.
- **Test.** `Pulses.GiveThePlantsAgeOnceASensorHasShownThatItRanThroughTheGatewaysBlackout`, and `LateStates.KnownIssueAFlowStaysPendingAfterABlackoutUntilASensorReports`.
