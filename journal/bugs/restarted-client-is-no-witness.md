# Gateways that all went back were called whole once the controller had restarted

**Found by** the developers, models, as stated limits of [store ids](../store-ids.md).

**Showed:** after all gateways' folders were rolled back in place, or all started again from their first folders, history lacked delivered readings with no warning, and budgets refilled.
**Cause:** a client kept the stores' marks only in memory.
**Fix:** a client that may command keeps them in `stores.seen` in its folder. See [the design](../witnesses.md).
**Cost:** one small synced write a second, on another thread, and one at the client's exit.
**Tests:** `ClientsFolder.*`, `StoresSeen.*` and `test_a_client_that_has_restarted_shows_up_*`. The swarm no longer excuses a missing warning because a controller has restarted.
