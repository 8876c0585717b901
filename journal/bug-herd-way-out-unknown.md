# A cut-off cell is sometimes not back in 5 s (open)

Found by a model that ran `failover.herd` on other seeds. About one seed in 18 loses most of the cell, and so a quarter of all batches of five fail.

**Cause.** Nine such seeds were looked at. The cell's way out is a chain of two or three links of 0 to 3 dB.

- In about half, the plan was wrong before the death. The node at the neck had a stale word of its neighbour's way, or none, since that one's hellos went to a channel on which the link is dead: 29 of 29 failed in seed 2.
  Or it knew the way, and its survey never began, for the same reason in the other direction. Meanwhile it spent 137 tries on a neighbour that it had heard once.
- In the rest the plan was sound, and the weak links themselves failed or were slow to book.

**Tried.** Surveying the second most hopeful link once the first has failed four times: 4.8% of flows late on 160 seeds, against 6.2% on 80 without. That is within chance, so it was not kept.
What is left to try is a first contact that does not depend on either end's own channel.

**Test.** None that fails for certain: `measure_failover` shows it on any 40 seeds.
