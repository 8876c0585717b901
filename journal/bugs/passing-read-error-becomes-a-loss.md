# A passing read error and a crash put a false loss on record

**Found by** the links' tester, a model, in the fix that has damaged rows read again.

**Showed:** reads failed for under a second on storage that the gateways share, and one gateway crashed within 5 s. Every row came back, but `possible_losses` stayed 1, and `history` exited with 1.
**Cause:** a gateway that ends its doubt records the damage that peers name. The record had only a span, so nothing could ever show it to be false.
**Fix:** such a loss names its batches. A gateway strikes out those that it holds and a peer offers too, and two copies of a record keep only what both still name. An empty one stays as a mark, so a gateway that was off can't bring the loss back.
Each record has a name of its own, so the same rows can be lost again later.

| Thought of | Why not |
|---|---|
| Stay in doubt until the peer has looked again | It only moves the window: a fault of 6 s does the same |
| Take the peer's damage for one's own, with no record | A real loss would keep `caught_up` at 0 for a week, and only two disks would know of it |
| Withdraw once one disk has the rows | That disk's loss alone would then be silent |

**Cost:** a note, and a list in each offer that is usually empty. Beyond 32 such records, the oldest stand for good.
**Tests:** `DamageAndACrash.*`.
