# After the clocks went back, a starting Modbus server served an earlier value as the last

- **Found by** the clients' tester, a model.
- **Showed as** a valve's register that held 11 after the valve had confirmed 77, with a step of 2 minutes back between the two.
- **Cause.** The search of history began a moment before the present date, and ended once it had a row. Rows from before the step had later dates than that, and the last rows earlier ones. Each further page also began at the date of the page before.
- **Fix.** The gateways' memory now gives most values. A search that reaches into a stretch of dates that the clocks have repeated begins where they were set back to, and all its pages begin there.
- **Not taken.** To ask by serial alone would read the whole disk for each flow.
- **Cost.** Longer searches, while the repeated stretch is in reach. A step that no gateway saw, since all were off, is still not allowed for if two of them have restarted again since. The value is then `stale` and has no age.
- **Tests.** `Start.FindsTheLastRowThough*` and `History.FromAnInstant*`. The tester's script passes, also with every gateway restarted before the server starts.
