# A busy gateway's last ten minutes took over 10 s to refill

**Found by** the storage tester, a model.

**Showed.** 230 MB took 14 to 15 s, with syncs of 6 ms.

**Cause.** Each page of 256 KiB had a sync of its own.

**Fix.** Up to three recent pages share a sync. It took 9.1 s in one run on a busy host. That used half the tester's valves at twice the rate, since a device may no longer have so many.

**Played again** on 1f756eb5, with the tester's 120 valves spread over ten devices and nothing else changed. The refill took 9.4 s and 9.1 s, with syncs of 5.8 and 6.8 ms, on three cores of a busy host.
That is within the 10 s, by little, at about twice the volume for which the manual gives that time.

**With packed stores it is over the 10 s again,** at 964fd8ae and on a busy host. After 90 s of commands, which would have been about 230 MB and are now 15, the refill took 13.1 s with syncs of 5.5 ms.
After 170 s, which is 445 MB on 779c9f2a and 31 now, it took 25.1 and 24.3 s. Beside the second of those, the release's own refill could not be timed, since a sync took too long. So the host may be part of it.
Our guess was the peers' unpacking. That was the smaller part.

**Cause of the relapse.** The new disk's writer was busy all the time. Each write of three pages took turns with a live one, and every 1 MB a checkpoint took three more syncs. A donor also read and unpacked a page only when it was asked.
Older rows were slower still: the 8 MiB/s counted unpacked bytes.

**Fix.** A donor reads the next page while the last is on its way. Four pages share a sync, and twice that may wait. After such writes the checkpoint waits for 3.5 MB. The rate counts what the donor's disk holds.

These are 2.59 million rows with 5 ms added to each sync, on four cores that were shared with builds, so every thread waited as long as it ran.

| build | seconds | syncs of writes |
|---|---|---|
| 0.4.0 | 14.3 | 888 |
| reading ahead and later checkpoints, while hardly anything was packed | 10.2, 11.4 | 831, 910 |
| the same, with a packer that keeps up | 11.2, 11.2, 14.3 | 844 to 944 |
| **and four pages to a sync** | **9.1, 9.1** | 517, 534 |

Several pages in flight were not built. Live batches would queue behind them on a slow wire, and the writer was the limit.

**Cost.** A live batch may wait behind a write of 1.2 MB, or a checkpoint of 3.5 MB, on the disk that is being filled. The time still grows with the volume.

**Tests.** `Repair.RecentPagesShareTheirSyncs`, `APageIsReadWhileTheLastIsOnItsWay`, `RefilledStore.TakesFewSyncsBesidesThoseOfItsWrites` and `OldPackedRows.AreRefilledAtTheStatedRateOfStoredBytes`.
