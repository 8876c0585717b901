# In a plant of two, a renamed gateway's old machine called an empty history whole

**Found by** the operator's tester, a model.

**Showed:** GW-2 was renamed, and its old machine started again. With GW-1 down, a client with the old addresses got no rows for a later time, and `history` exited 0 (3 of 3).
**Cause:** peers turn a removed gateway away, so it keeps its old lists. It took itself to lack nothing from after its own start, and only GW-1 counted as absent.
**Fix:** in a plant of two, a gateway that has not heard its peer since it started reports a gap for that time too. In a larger plant the others that are absent already cause a warning.
**Cost:** that warning is also given when the peer is merely off.
**Limit:** an old machine that was never stopped looks just like one whose peer has died. A renaming takes a restart of the whole plant.
**Test:** `Renamings.LeaveAnOldMachineThatIsStartedAgainUnsureOfLaterRows`.
