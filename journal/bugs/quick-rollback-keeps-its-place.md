# A folder that was rolled back within 3 s was confirmed by one peer

**Found by** the tester of the history fixes, a model. [The fix for a peer that was away](absent-witness-confirms-a-rollback.md) was incomplete.

**Showed:** GW-3 was paused. GW-1 was stopped, got a snapshot and ran for 2 s. It and GW-2 were killed, and GW-1 was rolled back in place and started at once. While GW-2 was off, `history` lacked 30 readings and exited 0 (4 of 4).
**Cause:** a place in the mesh was taken to show that no life had come between. But a snapshot has both the place and the boot counter that it must match.
**Fix:** one witness will do only for a start that the last life has itself made, by `restart`. The process's environment says so, and no snapshot of a folder has that.
**Cost:** with one gateway dead, even a quick stop and start of another, such as `systemctl restart`, leaves history in doubt until the dead one is back or off the list.
**Tests:** `APeerThatWasAway.*/1`, and `test_one_peer_confirms_a_restart_but_not_a_stop_and_a_start`.
