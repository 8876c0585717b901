# A complex on real machines

## The questions

One machine of 32 cores carries ten areas, but its 60 gateways share one disk and wait for cores, and the wired p99 is 21 to 63 ms where the aim is 5. It also can't drop unsynced writes. So:

1. Do the p99 and the areas' isolation hold when each gateway has its own machine and disk, with a network between them?
2. Does a power cut that drops unsynced writes, at the peak, lose an acknowledged reading?
