# `last_confirmed` outlived a valve's restart or replacement

- **Found by** a tester, a model.
- **Showed as** `last_confirmed` at 80 for a valve that had lost power and had obeyed nothing since, until its watchdog of 10 minutes was due.
- **Cause.** `ValveState::describe` ended it only by an action or by the watchdog. A restarted valve reported neither, and gateways went on recalling the receipt of a replaced one.
- **Fix.** [A valve reports its restart](../valve-state.md#restarts), and gateways keep that and a replacement beside the receipt. The bridges show a valve's value only while it has a `last_confirmed`.
- **Cost.** One report, one row and one answer for each restart of a valve that neither is commanded nor fails safe before it has rejoined.
- **Test.** `ValvePosition.TheLastConfirmedCommandEndsWith*`, and the two power cuts of the gateways beside them.
