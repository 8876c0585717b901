# Three clean restarts refused a sensor that had missed nothing

- **Found by** the tester of the record, a model. It came with [the charge for an unheard alarm](alarm-unheard-as-controller-dies.md).
- **Showed as** budgets of 100, 59, 50 and 41 over three orderly restarts of the pilot, after which all its loop sensors were refused.
- **Cause.** A planned exit was charged like a death, for 2 s of an alarm. The next controller admitted the flow before the device's report, and from then on no report changed its window.
- **Fix.** A controller that winds up saves once more, and allows for an alarm only between the sensor's last news and that moment. If it still runs some seconds later, it saves the full charge again.
  After a death, a report now refunds the alarm even if the flow has been admitted.
- **Not taken.** To close the sensors in `finish`. That would withhold their last readings, and tell history and the devices `closed` while a standby goes on. To wait for each sensor's next reading would leave valves without commands for a second longer.
- **Second fix.** An orderly restart still cost 2 s at the calm pace, 9 misses at 250 ms, and one refused a sensor with q = 0.99. But `finish` ends the promise, so only the time from the last news until then is charged, at any pace.
- **Third fix.** A window did not say whose its misses were. So there was no refund after a miss under the new controller, after a second change of controller, or beside a standby, where each held the other's copy of the 41 (found by the same tester).
  A window and an account now count their writer's own misses apart. The own misses of all accounts, with their escrows, are a second bound, and the lower counts. Checkpoint format 5 has one more field.
  A first version left the reader's own misses out of that sum, which `Absence.AStandbyHasThoseOfAControllerThatItNeverHeard` showed. The sum now counts only once a report has come.
- **Left open.** The reading that may be on its way is charged. To rule it out, `finish` would have to wait for each sensor's next news, as above.
- **Tests.** `CalmAcrossRestarts.*`, and `Takeover.KeepsTheMissesOfAPrimaryThatRunsOnThroughAReport` against too large a refund.

What was left open here is closed by [assumed-misses.md](../assumed-misses.md), which also replaced these mechanisms and their expected failures.
