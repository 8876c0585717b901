# Slow receipts make a tight watchdog seem to have run out

- **Found by** a tester, a model. It **is open**.
- **Showed as** `watchdog_ran_out` for about 0.9 s on a valve that obeyed every command, with a watchdog of three periods and D, and syncs of 400 ms.
- **Cause.** `ValveState::describe` allows nothing for receipts on their way. Only [Modbus's `last`](slow-receipt-showed-a-fail-safe-value.md) and the page do.
- **Fix.** None was tried. A controller could wait for the results of its own commands.
- **Test.** `KnownIssueSlowReceiptsMakeATightWatchdogSeemToHaveRunOut`, which is expected to fail.
