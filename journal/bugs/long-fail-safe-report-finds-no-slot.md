# A long report of fail-safe actions never left the valve

**Found** by a model, when five more bytes in the report made one of twenty seeds of `FailSafes.ThatAPowerCutHasLostAreWarnedOf` fail. Seven reports in 90 s expired while commands and receipts flowed, and history lacked an action with no warning.

**Cause.** A plan leaves room on each way up for the flows' own messages and for a small parcel, which holds a proof of 26 bytes. A report took up to 64, and each repeat was as long as the last or longer. One action with a named value, or two with any, could be too long.

**Fix.** The report is shorter, and every other try is cut to 25 bytes: as many actions as fit, and a digest for a value that does not.

**Cost.** On such a path a report takes one more try, and brings one or two actions.

**Test.** `FailSafeLog.RepeatsAReportInASizeForWhichEveryPlanHasRoom`.
