# A gateway that left beside a lost disk left a false loss on record

**Found by.** The enumeration of stages and faults, at its first run.

**How it showed.** In six cases, `possible_losses` stayed at 1 and history warned, though every row had its two copies.

**Cause.** Two stores that go before either has vouched for the other's copies count as a loss. That took in a newcomer whose disk had never counted, and a leaver that `apply` let go before it had vouched.

**Fix.** A newcomer that leaves while it is catching up takes nothing with it. A leaver that runs stays until every gateway has caught up.

**Cost.** None known.

**Test.** `StagesAndFaults.*/AFourthCatchesUpAndAnother*Undone` and `*RetiresAndAnotherLosesItsDiskFinished`.
