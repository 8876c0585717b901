# Slow disks made sound sensors silent

- **Found by** the tester of the record, a model.
- **How it showed.** Every disk took 400 ms a sync. Sensors with D = 3 s missed nothing, but were marked `device_silent` again and again.
- **Cause.** A reading stands in for a heartbeat, but waits for two disks, and the lease has no room for that. So does a valve's receipt.
- **Fix.** Once a message has waited 100 to 200 ms, its gateway passes on what a heartbeat would have said: the serial and the time. The payload still waits for two disks.
- **What that broke.** With their leases kept, flows had no trouble of their own while every disk hung, and their reasons went stale (`Blame.DisksThatHangAreNotBlamedOnTheDevices`). A sync that has hung for 1.6 s now counts as [a disk that is too slow](slow-disks-leave-slow-sensor-admitted.md), and `no_replica` is stated again when its kind changes.
- **Cost.** One more proof on the wire for each message, while disks are slow.
- **Test.** `Replication.ASignOfLifeDoesNotWaitForSlowDisks`.
