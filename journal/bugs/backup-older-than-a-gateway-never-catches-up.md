# A gateway from a backup never linked to one that had been added since

**Found by** the operator's tester, a model.

**Showed:** `caught_up` stayed 0, and with the third gateway off nothing was delivered.
**Cause:** of each pair the earlier name dialled, and its backup had no address for the newer gateway.
**Fix:** the gateway that joined the plant later dials, since its folder has every older one's address. Those of the first version keep the order of their names, so a peer of another release is still met and named.
**Cost:** none. Gateways that were added under 0.1.0 count as of the first version, so a backup from before such an addition still needs the state's `addresses.toml`.
**Test:** `RenamedGateways.test_a_backup_that_is_older_than_another_gateway_catches_up_with_it`.

That rule was not enough, and [has been replaced](restored-gateway-does-not-link.md).
