# A busy gateway's last ten minutes took over 10 s to refill

**Found by** the storage tester, a model.

**Showed.** 230 MB took 14 to 15 s, with syncs of 6 ms.

**Cause.** Each page of 256 KiB had a sync of its own.

**Fix.** Up to three recent pages share a sync. It took 9.1 s in one run on a busy host. That used half the tester's valves at twice the rate, since a device may no longer have so many.

**Played again** on 1f756eb5, with the tester's 120 valves spread over ten devices and nothing else changed. The refill took 9.4 s and 9.1 s, with syncs of 5.8 and 6.8 ms, on three cores of a busy host.
That is within the 10 s, by little, at about twice the volume for which the manual gives that time.

**Cost.** A live batch may wait behind a write of 768 KiB on the disk that is being filled. The time still grows with the volume.

**Tests.** `Repair.RecentPagesShareTheirSyncs`.
