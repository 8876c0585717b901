# Renaming the gateways dropped the whole history

Found by the operator's tester, a model.

**How it showed.** After three gateways were renamed, `history` had none of 101 acknowledged readings, and exited 0.

**Cause.** A new name is a new gateway with an empty disk, and nothing looked at those that went.

**Fix.** Provisioning refuses to let two gateways go at once, and gives the cure: one at a time, with repair between. Followed live, that kept 101 of 101.

**A wrong guess.** That alone seemed enough. But three renamings with under a second of running between them lost all 101 again, in 4 of 4 tries. So a second gateway may go only
once the first one's folder has been moved away, by which the operator says that repair is done. Provisioning can't see that for itself on other machines. Saying so falsely still loses the rows, but [the answers then say so](removed-gateway-loses-rows-silently.md).

Carrying disks over to the new names was rejected. It works only where the disks are in the state folder, and gives an address a second name.

**Cost.** Renaming three gateways takes three restarts. The find's script can no longer start its plant, so it reports "could not be tried".

**Tests.** `RestoredState.LeavesNoTwoDisksBehindAtOnce`. `tests/live/test_renamed_gateways.py` follows the cure for all three gateways, and finds every row in an answer that is called whole.
