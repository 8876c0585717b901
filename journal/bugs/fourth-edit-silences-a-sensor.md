# After four edits of its units, a live sensor was said to be silent

- **Found by** a tester of valves, a model. It was never released.
- **How it showed.** The device kept its first file. No reading arrived, and the mark said to check its power.
- **Cause.** A gateway guessed a reading's meaning among the flow's last four, and dropped any other as a forgery.
- **Fix.** A sensor's reports state its meaning, and the gateway keeps that among its four, even if the lists have never had it. The readings arrive as faults. A gateway already asks for a report when it can't open a message.
- **Not taken.** To try every past meaning would raise a forger's odds with each edit, and still miss a file that is ahead of the lists.
- **Cost.** 4 bytes in each report of a sensor with values or units. A gateway that has not heard the report drops such readings until it has.
- **Tests.** `EditedUnits.ASensorGivesFaults*` and `EditedUnits.AReadingInUnitsThatTheListsHaveNeverHadIsAFault`.
