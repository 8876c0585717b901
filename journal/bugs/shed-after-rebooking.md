# Flows stayed shed after a relay's crash was repaired

Found by `backbone.test_chain`, when other changes drew its seed anew, and traced by a model. One crash had 0.79 on time in the half minute after the repair, and another 0.965.

**Causes.** A relay that had been without an appointment for 3 s had raised its level by lateness, and kept it for 17 s after it got one.
And one flow that had spent its budget was spare, lost seven readings, and was shed for 14 s to make room for other spare flows, of which there were none.

**Fix.** A level from lateness is dropped when a node gets an appointment and had none: from then on it knows its capacity. At a node with appointments, late spare readings count only among 60 or more a second.

**Result.** Of crashes of each of the chain's eight relays, 4 of 120 were under 0.99 before, and 6 of 280 after. The worst went from 0.79 to 0.95.

**Left then.** A relay could still be 3 s without an appointment, which [moves that got stuck](moves-that-got-stuck.md) mostly explain. In the crash of R3b on seed 1, it first took its full sibling as its parent, and asked that for a slot for 1.4 s. Four flows spent their budgets meanwhile.

**Test.** `Rebooking.*`.
