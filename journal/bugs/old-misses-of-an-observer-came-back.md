# An ended observer's misses came back every 16,384 readings

- **Found by** the tester of the fixes of budgets, a model.
- **Showed as** a new observer that was refused for 2,000 readings, 15,588 sound readings after the last miss.
- **Cause.** A gateway kept an ended observer's checkpoint for good, and serials that pass into a new block look like a sensor's restart, across which nobody knows its age.
- **Fix.** A shelved checkpoint counts for 2,000 of its flow's periods.
- **Cost.** If the sensor is off for most of that time, the next observer forgets misses that are still in the window.
- **Test.** `ObserversBudget.IsNotSpentByMissesOfLongAgo`.
