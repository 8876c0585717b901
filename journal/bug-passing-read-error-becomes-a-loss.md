# A passing read error and a crash put a false loss on record (open)

Found by the links' tester, a model, in the fix that has damaged rows read again.

**How it shows.** Reads fail for under a second on storage that the gateways share, and one gateway crashes within 5 s. Every row comes back, but `possible_losses` stays 1, and `history` exits with 1.

**Cause, by reading.** `Standing::end_doubt` records the damage that peers name before they have looked again, and nothing withdraws a loss.

No fix has been tried, and no test shows it yet. The warning errs on the safe side.
