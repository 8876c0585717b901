# Three clean restarts refused a sensor that had missed nothing

- **Found by** the tester of the record, a model. It came with [the charge for an unheard alarm](bug-alarm-unheard-as-controller-dies.md).
- **Showed as** budgets of 100, 59, 50 and 41 over three orderly restarts of the pilot, after which all its loop sensors were refused.
- **Cause.** A planned exit was charged like a death, for 2 s of an alarm. The next controller admitted the flow before the device's report, and from then on no report changed its window.
- **Fix.** A controller that winds up saves once more, and allows for an alarm only between the sensor's last news and that moment. If it still runs some seconds later, it saves the full charge again.
  After a death, a report now refunds the alarm even if the flow has been admitted.
- **Not taken.** To close the sensors in `finish`. That would withhold their last readings, and tell history and the devices `closed` while a standby goes on. To wait for each sensor's next reading would leave valves without commands for a second longer.
- **Left open.** An orderly restart still costs 2 s at the calm pace, as in 0.1.0: 9 misses at 250 ms. That refuses a sensor with q = 0.99 and `min_period_ms` = 50 after one restart of the plant.
  A window does not say whose its misses are, so there is no refund once the new controller has a promised miss of its own, or has itself been replaced.
- **Test.** `CalmAcrossRestarts.*`.
