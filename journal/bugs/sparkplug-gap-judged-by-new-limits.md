# Sparkplug sent stored good rows as faults after a flow's limits were narrowed

- **Found by** a tester, a model.
- **Showed as** 99 of 99 filled rows that were `fault`, where history had none. And after a change from `uint32` to `float`, 16777509 came as 16777508.
- **Cause.** A row that the present format could read was also held against the present limits. `misfit` lets a float round.
- **Fix.** A stored row's quality always comes from the format of its time. A whole number that its metric's float can't hold exactly is null and `none`.
- **Cost.** Each stored row is unpacked twice.
- **Tests.** `SparkplugNode.AStoredRowIsJudgedByTheLimitsOfItsTime` and `AStoredWholeNumberIsNotRoundedToFitAFloat`.
