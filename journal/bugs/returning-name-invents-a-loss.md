# Renaming a gateway back to a former name put a false loss on record

**Fixed** by [store ids](../store-ids.md). The test of the last case is `Renamings.BackToAFormerNameAreNoLossIfNoGatewayKnewIt`. The rest of this page is from before that.

**Found by** the operator's tester, a model.

**Showed:** GW-2 was renamed GW-3, and later GW-2 again, each time by the manual. `history` then exited 1 for good, with no row missing.
**Cause:** a name gets its old address back. Peers knew an earlier life of it, so the newcomer looked like a lost disk, and a lost disk beside a departure is a possible loss.
**Fix:** a gateway notes the life in which it last knew a peer that leaves. While that is still the last, and the departure's copies have been made, it says so in its offers. A first start then takes those lives over with no doubt, as a new name would have none.
Forgetting the lives at the departure was simpler, but a backup of a peer would then name one that nobody accounts for.
**Cost:** a note, and a flag in each offer. A peer that was off for all the time that the name was away still causes the warning.
**Test:** `NameThatComesBack.*`.

**That was incomplete,** as the operator's tester, a model, showed (3 of 3). A gateway that joined after the name left knows none of its lives, but holds their batches, and that alone put the newcomer in doubt.
If its own departure is settled, it now waits for every peer, and doubts only if none has explained those lives. Ignoring the batches would hide the loss of a disk that had come back. `Renamings.BackToAFormerName*` shows it.
**Left then:** if every peer joined after the name left, as in a plant of two, nobody can explain them. Passing the lives on takes a change of the wire. `Renamings.KnownIssue*` is expected to fail.
