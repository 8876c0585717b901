# Damage in the open segment was dropped with no warning

**Found by** the storage tester, a model.

**Showed:** after a clean stop and one bad page, history lacked 34 readings and exited 0.
**Cause:** a start listed what it could read of the tail, and counted nothing else. A damaged summary or note of doubt was dropped likewise.
**Fix:** any of these makes the gateway doubt all of its past, since it can't know what was there. Only a torn last entry after a crash does not.
The store now notes how far it has trimmed, or trimmed entries would look like such a hole.
**Cost:** it warns for all times until it has heard every peer. A store of version 1 whose last closed segment was trimmed does that once.
**Test:** `DamageFoundAtTheStart.IsAGapUntilItIsMended`.
