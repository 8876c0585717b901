# A gateway at its size limit left rows on one disk

- **Found by** reading, by a model, and then shown in the gateways' test cluster.
- **Trigger.** One gateway keeps far less than the others. Another, at its size limit, is put back to a copy of its disk, and so inherits the first one's horizon.
- **Showed as** 15,786 readings, all newer than that gateway's oldest, that it never fetched. With the clocks an hour ahead for 20 s, it was 18,075. History did warn of retention for that gateway.
- **Cause.** A full log declines what it would trim first. It took that to be any row behind its horizon that was born less than a minute after its oldest, or that is dated in the future. An inherited horizon says nothing of this disk's own rows.
- **Fix.** The minute's slack holds only for rows that are dated no later than the oldest. A row in the future is declined only if this disk has itself trimmed one as late.
- **Reach.** With right clocks, only the oldest minute of a log was at risk, so it took a log of a few minutes to break the promise of the last ten.
- **Tests.** `RestoredBesideASmallPeer.*`.
