# A second `provision` during a new plant's start spends every budget (narrowed)

**Found by** a tester, a model, on the real programs.

**Cause:** one gateway has run, so the other two folders get the file `founded`. Their blank disks then count as lost, and two of three may have confirmed checkpoints that the first never saw.
The false losses of a founder that never ran, and of the only gateway that has, have the same cause. The operator could keep a first folder, but `provision` wrote over it and said nothing.

Take two histories. In one, GW-2 and GW-3 never start. In the other they are copied to their machines, run beside a controller while GW-1 is off, and are lost with that controller's folder.
GW-1's disk and the state folder have the same bytes in both.

| option | verdict |
|---|---|
| Believe the first gateway's table, which has met nobody | It refills the budgets of the second history in silence |
| Write `founded` only once two gateways are known to have run | `provision` may see just one of a plant that has long run. Blank machines for all would then found a new plant in silence |
| Believe a folder on loopback that has no boot counter | A copy of it may have run on the same machine |
| A plant begins only once all its gateways have met | It tells the histories apart, but then two sound gateways of three deliver nothing |
| Bound a sensor's past misses by its serial, if this is its first life | A replaced transmitter is in its first life too. It does nothing for valves or history |
| The operator's word | Built |

**Fix:** `provision --never-ran NAME...` gives those gateways first folders again. The state folder notes each gateway that has answered it or run from it.
`provision` names the others once the plant has run, and refuses the word for any that it has noted. The word is not kept, since it stops being true.
A peer or a client that has seen the gateway's store overrules it, as with any first folder.

**Left:** without the word, nothing has changed but the message. The word is refused once a gateway has been added, renamed or removed. A first folder makes founders of all the gateways in its lists,
so an added one would count before it is [enrolled](../enrolment.md). A founder that never ran and is removed still counts as one lost disk.

**Tests:** `tests/live/test_late_founders.py`. Its three cases with no loss end with spent budgets if the option is left out.
`Custody.KnownIssueFoundersThatGetNewFoldersBeforeTheirFirstStartSpendTheBudgets` and its two like still show what happens without the word.
