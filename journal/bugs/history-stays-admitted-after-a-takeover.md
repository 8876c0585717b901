# After a takeover, history stayed `admitted` though the only controller had the flow marked

Found by a tester, a model, on real processes.

**How it showed.** A standby that had started after its primary took over with a sensor `degraded`. History never said so, and 139 readings were `good`.

**Cause.** The gateways leave the row to a controller that outlives the other. That one wrote only if it had heard the primary's last row go by.

**Fix.** When a keeper has gone, each of its flows whose last row is not known for sure is written again by whoever speaks for it. A row is known if it was heard and no claims were missed since.

**Cost.** History may repeat a state at a takeover.

**Test.** `DifferingStandby.ThatStartedLateWritesItsOldMarkOnceThePrimaryHasGone`.
