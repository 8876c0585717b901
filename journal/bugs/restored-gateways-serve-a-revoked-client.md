# Gateways that were all restored served a revoked client

**Found by** a model that restored backups of live plants.

**Cause:** once every gateway had answered, they took it that nothing was left to hear. But the state folder may know more than all of them.
**Fix:** [they wait for it](../revoking-without-a-witness.md#gateways-that-are-all-restored), or for the operator's word.
**Cost:** after all gateways are restored or moved at once, no client is served until one command is run. Their valves stay in fail-safe meanwhile.
**Test:** `test_gateways_that_are_all_restored_serve_*`.
