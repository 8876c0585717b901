# History said `degraded` while the standby ran the loop

Found by a tester, a model, on real processes.

**How it showed.** After a freeze of the primary, 640 of 640 readings were `degraded`. With `--from 10s` the same rows were `good`.

**Cause.** A primary without valves stays a keeper, and its mark stood. A mark overruled the gateway's own verdict for as long as it lasted, but a query sees only the marks from 15 s before its span.

**Fix.** A keeper with valves writes its admission over the mark of one without. Gateways now also flag a reading whose flow was admitted, and a mark overrules that flag for 15 s only, which every reader sees. Readings of earlier releases have no such flag, and are judged as before: those of 0.3.0 have nothing but the marks.

**Cost.** One more row of status. A reading is now `good` 15 s after a mark if only a standby or a bridge has its flow admitted, as the manual has always said.

**Test.** `HistoryTest.TheMarkOfAKeeperWithoutValvesDoesNotStandAgainstTheControllerInCharge` and `Admissions.AMarkOverrulesTheGatewayOnlyWhileEveryReaderSeesIt`. `PausedController.*` used to demand the returned primary's state, and now demands that of the controller in charge.
