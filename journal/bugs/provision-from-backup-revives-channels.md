# `provision` from a backup wrote channels that the plant had left

**Found by** a tester, a model, on the real programs.

**Showed.** The channels were changed with the plant stopped, and an earlier state folder was restored. A device that got its file from there was never heard.

**Cause.** Such a change never reaches the lists, so `provision` and `apply` took the state folder's `gateway.setup` for what is in force.

**Fix.** Each gateway tells with its lists which channels it has started with, and both commands go by that.
Writing such a change into the lists was the other option. That raises the version while no gateway can be asked, lengthens every beacon for good, and does nothing for plants that were changed under 0.3.0.
The test also showed that `apply --addresses` ignored new addresses of the gateways that the backup names. It takes them if none answers at the old ones.

**Cost.** One field more in `wire::Lists`. A gateway of 0.3.0 sends none, and the state folder then counts as before.

**Test.** `test_a_backup_gives_out_the_channels_in_use`.
