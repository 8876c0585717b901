# A peer that had missed a gateway's return hid the loss of its disk

**Found by** the operator's tester, a model. [The fix for a gateway that is put back](relisted-gateway-hides-its-lost-disk.md) was incomplete.

**Showed:** GW-1 was taken off the lists and put back while it ran, and GW-3 was off at its return. GW-1 and GW-2 got new machines. History lacked 30 readings and exited 0 (3 of 3).
**Cause:** GW-3 still had GW-1 as gone, and said so. On that one word the new GW-1 took over the old life, so GW-4, which knew better, raised no doubt.
**Fix:** a first start takes over such lives only once it has heard every peer. One that names the life without excusing it puts the gateway in doubt.
**Why not take them over at once, and watch for an objection:** a peer that sees the old life accounted for moves on to the new one, and never objects.
**Cost:** a name that comes back, and is stopped and started before it has heard every peer, is in doubt. After a renaming that is [a false loss](restart-of-a-returning-name-invents-a-loss.md).
**Test:** `Departures.APeerThatMissedAReturnDoesNotExcuseTheLossOfThatDisk`.
