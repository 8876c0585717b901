# One crash of a controller refused sound sensors with small budgets (partly open)

- **Found by** a tester, a model.
- **How it showed.** A sensor at 100 ms and q = 0.99 was charged 6 misses of 20, and one at 1 s and q = 0.997 was charged 3 of 6. Neither had its reserve left, so both were refused for 2,000 readings.
- **Cause.** The escrow for a stop allows for 0.5 s of silence, whatever the budget can spare. After any silence of 0.4 s it rose to a whole lease, and was not saved again when it fell.
- **Fix.** Other controllers' escrows may take up to half of the reserve of a sensor that has no alarms. They are still charged in full, and the budget's rule marks the flow that much sooner in an outage, so the window holds.
  An escrow that would keep such a sensor out is saved again as soon as it falls.
- **What failed.** An escrow that was cut to what the budget could spare needed a checkpoint for each late reading. It was undone with [the first timer](crash-undercharges-a-slow-sensor.md).
- **What is left.** A controller that is not seen to stop, as when its machine loses power, leaves a whole lease's readings charged. A sensor with alarms keeps its whole reserve, since its news in calm times is too sparse for less.
- **Cost.** Until the assumed misses have aged, a shorter silence marks the sensor: about 1.3 s at 100 ms and q = 0.99. One more checkpoint follows each silence of such a sensor.
- **Tests.** `Sensors/SmallBudget.*`. `AssumedMisses.KnownIssueAPowerCutOfItsControllerKeepsASoundSensorOut` shows what is left.
