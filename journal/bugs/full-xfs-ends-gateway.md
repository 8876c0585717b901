# A full XFS stopped a gateway from starting, or from storing after a backup

**Found by** the tester of real disks, a model. The second is `backup-on-xfs-undoes-reserved-room`.

**Showed.** On a full XFS, `restart` ended the gateway. After `cp -a` of its folder on the same XFS, a full disk stored 0 of 92 readings.

**Cause.** XFS makes no new file while it still reports 84 KiB free, and the store stopped giving up room at 64 KiB. And a copy shares its blocks, so overwriting one takes a free one.

**Fix.** The store gives up to 1 MiB of its empty log in order to open. After each start it unshares its blocks, 1 MiB with each commit.

**Cost.** A backup on the same XFS takes its full size.

**Tests.** Only the tester's two scripts, which need root and loop devices. Both pass.
