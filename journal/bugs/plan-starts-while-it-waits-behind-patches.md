# Patches made a whole plan start undelivered, or voided it needlessly

**Found** by a model that traced the swarm's seed 3300141 and the crash of a loaded relay, at 6e4052f7.

**How it showed.** A plan started when 2 of 29 devices had their parts, and four had none half a minute later. After the crash, three whole plans were begun in 7 s.

**Cause.** Patches are delivered first. A plan that waited behind them had no confirmation for 12 s, which was taken to mean that the other devices were off. And any patch voided a small region's next plan, even one that already went round the fault.

**Fix.** A patch's confirmations count as progress. A patch voids the next plan only if that relies on a link which has been lost since it was made.

**Cost.** A plan waits longer for dead devices while patches keep coming.

**Tests.** `NextPlan.HasNotStalledWhilePatchesAreBeingDelivered` and `NextPlan.OutlivesAPatchForALinkThatItDoesNotUse`.
