# A gateway from a backup still did not link to a newer one, or to one that had come back

**Found by** the operator's tester, a model, twice, in [the first fix](backup-older-than-a-gateway-never-catches-up.md).

**Showed:** with only a newer gateway in reach, nothing was delivered. With one that had come back under its old name, `caught_up` stayed 0.
**Cause:** the restored gateway turned away any that its lists lacked. And the first fix guessed from the numbers which of two has the other's address, which is wrong for one that returns or moves.
**Fix:** no guess. The earlier name dials, and the other does too after a second without a link; of two links both keep the earlier name's. A caller is let in if it is listed, or if its number is above all that the lists have ever had, and then it can only exchange lists. One that is known to have been removed gets nothing, as before.
**Wrong at first:** the script passed, but the restored gateway stayed off the air: it had ignored the boot counts that its peer sent before the lists named it. It now closes that link once they do, and the two greet each other anew.
**Thought of and dropped:** the earlier name not dialling while the other's link is up. That saves one change of link, but the next planned restart would then wait up to 100 ms for it.
**Cost:** a gateway that is off is now dialled by all its peers.
**A gateway that has come back** was still turned away by a backup from while it was off the list. Exchanging lists before refusing would let a removed gateway write itself back into them.
So its certificate now says how often it has been put back, which only the state folder can sign. A gateway that has seen it go no more often than that lets it exchange lists.
**Tests:** `PairedWires.*`, `Lineage.TakesOnlyAListedOrANewerAddressForAGateway`, `RenamedGateways.test_a_backup_links_to_a_newer_gateway_that_is_the_only_one_in_reach`. `Lineage.TakesARemovedGatewayOnlyIf*` and `test_a_gateways_backup_links_to_one_that_has_come_back` have the return.
