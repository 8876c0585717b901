# A controller that took over did not always take in its predecessor's sensor misses

- **Found by** the tester of clients' records, a model, after the first fix of [the standby's budget](standby-forgets-sensor-budget.md).
- **Showed as** 117 promised misses of 100, when a primary that had been frozen was in charge again, and after `take_over`.
- **Cause.** A controller that had promised a sensor took in another's account only if its configured role was `standby`, and it had heard the other, and the other was gone.
  None of the three says who was in charge.
- **Fix.** It takes in every account whenever it takes a valve or comes back to a majority of the gateways without one. It follows each until its writer has run on for 2 s past the first news after that, by when the writer has saved
  what it missed before. A controller with no valve can't know who is in charge, so a standby, or a primary that has been away, also takes in the account of any that goes.
- **Not taken.** To take in every account all the time needs no notion of a takeover. But a standby's pause would then spend the primary's budgets, and an estimate that its writer later refunds would stay with the others.
- **Wrong guess.** At first a predecessor's escrow was charged for all that the successor had not been handed since that one's last checkpoint. That charged 41 misses for the successor's own absence.
  A writer that was heard after a gap has saved its own count of it, so only the other gaps count.
  Every return to the gateways also counted as a takeover. Seed 26 of the swarm then charged a primary that had kept its valves for what its standby had slept through.
- **Cost.** After a blackout of the gateways, a primary with no valve starts from the worse of its own and its standby's misses.
- **Test.** `Absence.*`, `Takeover.*`, and `Budgets.WhatAStandbySleepsThroughCostsThePrimaryNothing` for the other side.
