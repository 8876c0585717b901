# Bundled receipts kept a fast valve from its trial

**Found** by the swarm, in seed 3200045. A valve at 50 ms had 12 of its 20 misses back and a sound path. It stayed marked until it had all 20, and its reason blamed interference.

**Cause.** No trial runs while as many commands are unanswered as the budget has left. In a crowd a valve holds its receipts for most of a second, unless a command is urgent, and only admitted valves and those on trial got urgent ones.

**Fix.** Commands are urgent too while that alone keeps the valve out.

**Cost.** A few more receipts, also from such a valve that is marked for another reason.

**Test.** `Readmission.ComesToAFastValveWhoseBundledReceiptsOutlastWhatIsLeftOfItsBudget`.
