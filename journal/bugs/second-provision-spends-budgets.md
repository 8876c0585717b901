# A second `provision` during a new plant's start spends every budget (open)

**Found by** a tester, a model, on the real programs.

**Cause:** one gateway has run, so the other two folders get the file `founded`. Their blank disks then count as lost, and two of three may have confirmed checkpoints that the first never saw.

| option, neither built | why not |
|---|---|
| Believe the first gateway's table, which has met nobody | It is the same if the other two ran apart from it and were lost. Budgets would refill in silence |
| Write `founded` only once two gateways are known to have run | `provision` may see just one of a plant that has long run. Blank machines for all would then found a new plant in silence |

**Test:** `Custody.KnownIssueFoundersThatGetNewFoldersBeforeTheirFirstStartSpendTheBudgets`.
