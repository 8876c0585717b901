# A fail-safe action could be in history twice, once without its value

**Found** by a tester, a model, in [the fix for long reports](long-fail-safe-report-finds-no-slot.md).

**Cause.** A long report has the value and its short repeat only a digest, which the lists may not fit. Rows with different payloads were no copies.

**Fix.** A row of an action without a value is a copy of one with it, and a query keeps the value.

**Cost.** None. An export gives whichever of the two is dated first.

**Test.** `FailSafeRows.ThatAreReportedWithAndWithoutTheirValueAreOneWithIt`.
