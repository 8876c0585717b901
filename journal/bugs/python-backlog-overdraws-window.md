# A slow Python program got twice its budget of promised misses

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** 42 misses of 20, at 20 readings a second and D = 3 s.
**Cause:** a reading counted as on time once it was in the inbox, so the budget never saw the D / period readings that waited there.
**Fix:** `ControllerClient::queued` tells the controller of a backlog, and the budget keeps room for it. The module reports one once a reading has waited 20 ms. A reading that is still within D when the program closes its connection is not charged: the program was offered it in time, and a charge would bar strict flows after an orderly exit.
**Cost:** a program that takes more readings at a time than the budget has misses now has its flow marked.
**Test:** `QueuedReadings.ABacklogThatCouldOverdrawTheBudgetMarksTheFlowUntilItIsGone` and `test_a_backlog_marks_the_flow_before_it_can_overdraw_the_window`.
