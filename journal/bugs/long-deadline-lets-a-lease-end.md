# A reading with a long deadline waited at a relay until its device seemed silent

- **Found** in the records of crowded halls, by a model that looked for the causes of needless `device_silent` marks. This cause is **fixed**.
- **Showed as** single flows with D of 2 to 4 s that were marked again and again, while their devices' other flows were not.
- **Cause.** A sensor that sends at least every 1.35 s has no heartbeats, since its readings keep its lease. But a relay served them by their deadline, and a lease leaves them only 0.65 s.
- **Fix.** Such a reading counts as needed once it has waited six cycles at a hop, within its own class. On ten halls, `device_silent` marks fell from 46 to 18. Two further halls collapse in the alarm, and had 175 before and 159 after. The share changed by -0.4 ± 0.4 points.
- **Left.** Where a hop can't even carry its heartbeats, they still come late, and the known issue stays.
- **Test.** `Overload.AReadingThatKeepsALeaseIsPromptHoweverLongItsDeadline`.
