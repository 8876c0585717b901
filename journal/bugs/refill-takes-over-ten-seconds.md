# A busy gateway's last ten minutes took over 10 s to refill

**Found by** the storage tester, a model.

**Showed.** 230 MB took 14 to 15 s, with syncs of 6 ms.

**Cause.** Each page of 256 KiB had a sync of its own.

**Fix.** Up to three recent pages share a sync. It took 9.1 s in one run on a busy host. That used half the tester's valves at twice the rate, since a device may no longer have so many.

**Played again** on 1f756eb5, with the tester's 120 valves spread over ten devices and nothing else changed. The refill took 9.4 s and 9.1 s, with syncs of 5.8 and 6.8 ms, on three cores of a busy host.
That is within the 10 s, by little, at about twice the volume for which the manual gives that time.

**With packed stores it is over the 10 s again,** at 964fd8ae and on a busy host. After 90 s of commands, which would have been about 230 MB and are now 15, the refill took 13.1 s with syncs of 5.5 ms.
After 170 s, which is 445 MB on 779c9f2a and 31 now, it took 25.1 and 24.3 s. Beside the second of those, the release's own refill could not be timed, since a sync took too long. So the host may be part of it.
Our guess, not traced, is the peers' unpacking: [a segment takes 1.9 ms to read, where it took 0.45](../packed-segments.md). On five cores of its own, at bdc92e1f, it took 13.1 s again, so the host is not the cause. **This is open,** and has no test. The manual gives the time.

**Cost.** A live batch may wait behind a write of 768 KiB on the disk that is being filled. The time still grows with the volume.

**Tests.** `Repair.RecentPagesShareTheirSyncs`.
