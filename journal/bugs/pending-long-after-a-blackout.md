# Flows stayed pending for up to 19 s

- **Found by** a tester, a model, in random fault runs at e561e183.
- **How it showed.** In 2 of 4 seeds, flows were pending for 11 to 19 s after opening, where 10 s is promised.
- **Cause.** The one traced case came within a minute of a blackout of all gateways, which a new controller took for a cold start.
- **Fix.** A sensor's report shows for how long it has been sending. Gateways take that for the plant's age if it is greater than their own.
- **Second fix.** Until the first report after a blackout, nothing tells it from a cold start. But each store counts its starts. So only a plant whose gateways are heard, and are all in their first start, is given 45 s. In any other, a flow is refused 9 s after opening, and its reason says that the mesh may still be forming.
- **Not chosen.** To refuse after 9 s in the first start too would need no evidence. But that start has the survey to make, so nearly every flow of a new plant, and of every simulation, would raise an alarm.
- **What it can't see.** A blackout in which every gateway also gets an empty disk is a first start, until a sensor reports.
- **Cost.** Where sensors are switched on long before the gateways, flows that are slow to join are refused for a while, and no longer pending. So are those of a plant that is started again as a whole.
- **Test.** `Pulses.GiveThePlantsAgeOnceASensorHasShownThatItRanThroughTheGatewaysBlackout`, and `UnheardSensor`.
