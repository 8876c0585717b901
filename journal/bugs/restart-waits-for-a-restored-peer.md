# A planned restart waited a second for a call that could not come

**Found by** the links' tester, a model. [The fix of who dials](restored-gateway-does-not-link.md) brought it in.

**Showed:** beside a restored peer that lacked its address, and with the third off, each planned restart of the gateway with the later name lost a second of readings.
**Cause:** at every start, the later name waited a second for the other's call.
**Fix:** a gateway that stops in good order names, in the file `dialled`, the peers that it had to dial out of turn. Its next start dials those at once.
**Thought of and dropped:** dialling all at once at every start. In a sound plant the links would then cross at planned restarts, and one would be closed while in use.
**Cost:** the file is only a hint. After a crash, or on a full disk, the second is still waited. If the peer has learnt the address meanwhile, the link may change once.
**Tests:** `PairedWires.WaitForNoCallThatDidNotComeBefore`, `RenamedGateways.test_a_backup_links_to_a_newer_gateway_that_is_the_only_one_in_reach`.
