# Backups from before a gateway left had a short history called whole

**Found by** the operator's tester, a model.

**Showed:** two renamings moved old rows to two gateways, which were then put back to backups from before that. With the third holder off, and for good once it had a new machine, `history` lacked the rows for their span and exited 0 (3 of 3).
**Cause:** a start doubts only the time since its newest row. But the copies that are made for a departure may be of any age.
**Fix:** a gateway that is not yet whole, and hears of a settled departure that its disk does not have as settled, doubts all of its past. It then meets again the peers that it was done with. No peer vouches for it until that peer knows of the same departures, since its own doubt may be too short until then.
**Cost:** if two gateways crash in the seconds in which a departure is being settled, the possible loss can cover all history.
**Limit:** until it has heard such a peer, a folder that was rolled back in place knows only its shorter doubt.
**Test:** `BackupsFromBeforeRenamings.*`.
