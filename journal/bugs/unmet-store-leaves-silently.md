# The loss of a store that only another lost one had met was silent

**Found by** the swarm.

**Showed:** a gateway was added with the plant stopped, ran beside one other, and both were removed. History lacked their rows and called itself whole.
**Cause:** only stores in the table could be gone.
**Fix:** a gateway that leaves with no store on record gets a stand-in there, which is gone like any other. Two stand-ins make no loss, since a new store serves only beside one that has caught up. Nor does a newcomer that `apply` never let count.
**Cost:** if such a gateway really never ran, and another store goes before the copies are confirmed, the warning is needless. No disk that is left can tell.
**Test:** `Renamings.DoNotHideTheLossOfAStoreThatOnlyAnotherLostOneHadMet`.

That left it silent if both got new machines instead. An added gateway's disk now [counts only once it is on record](../enrolment.md), so only founders need a stand-in, and they get one on a new machine too.
**Tests:** `UnmetNewcomer.*`, `MetNewcomer.*` and `UnmetFounder.*`.
