# An alarm that began unheard just before its controller died was charged too little

- **Found by** the model that redid the budgets, and left open for its cost.
- **Showed as** 18 promised misses on the bench, of which the next controller charged 3.
- **Cause.** A sensor's escrow was at its present pace until a reading was 0.4 s overdue.
- **Fix.** A calm sensor's account also has what an alarm could cost, and that counts until the serials, a standby's own gaps or the device's report rule it out. A report clears it only if no short gap has followed the checkpoint,
  which may be hours old. So a controller saves again when a report shows one.
- **Not taken.** To put the whole escrow at the fastest rate: a report settles that only to 2 s of readings, so each clean stop would cost 10 misses at 250 ms where it costs 3. To charge only once the successor sees an alarm: that misses one that has ended, and takes the unknown to be fine.
- **Cost.** After a controller dies with no standby, a calm sensor is charged up to 41 misses at 50 ms. With q = 0.95 it is admitted as before, and [is refunded](clean-restarts-spend-sensor-budget.md) by its report unless it has missed by then. With q = 0.99 it is refused until that report, up to a minute later.
  If the report can't rule an alarm out, as after a late timer in the last minute or a power cut of a host that kept no note, it is charged for the readings since the checkpoint, and may stay out for 2,000 messages.
- **Test.** `Budgets.AnAlarmThatBeginsUnheardInAControllersLastPeriodIsCharged`, and `CalmAndStrict.*` for the way back.
