# A flow was admitted and marked at one instant, which spent its budget

- **Found by** the swarm, on seed 957, and traced by a model.
- **Showed as** a sensor with q = 0.999 that stayed out for 2,000 readings after slow disks, though no promised reading had missed.
- **Cause.** Its readings took 2.5 s, and its budget of two misses lasts 0.5 s. A trial does not ask about that while readings are unsettled, and an admitted flow's rules do.
  So it was admitted and marked at once. A lost reading might have been sent at that instant, so one was charged, and one miss is too few to return with.
- **Fix.** No flow is admitted while its news is older than its budget lasts.
- **Test.** `Readmission.WaitsWhileTheLatestReadingIsOlderThanTheBudgetLasts`.
