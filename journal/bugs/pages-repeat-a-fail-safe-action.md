# Reading a valve's commands in pages gave one fail-safe action twice

**Found** by a tester, a model, after a primary and its standby had both sent around the action.

**Cause.** An action went to each page whose first row was before it and whose next row was after it. With two controllers, dates do not rise with the serials, so two pages qualified.

**Fix.** An action with an exact serial goes to the page that this serial chooses.

**Cost.** At a page's edge, an action may stand before the missed commands that led to it. A start's first action and rows of 0.4.0 still go by dates.

**Test.** `PagedFailSafes.ComeOnceThoughTwoControllersSentAroundThem`.
