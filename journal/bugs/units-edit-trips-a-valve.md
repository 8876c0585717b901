# Filling in a valve's units tripped it

- **Found by** a tester of valves, a model. It was never released.
- **How it showed.** `apply` changed `float` to `float[%]`, and then respelt the unit twice. The valve failed safe two or three times, though it read its file from the state folder.
- **Cause.** Controllers seal with a new meaning at once, and the valve finds its file later.
- **Fix.** Filling in a blank [keeps the meaning](../labelled-payloads.md#blank-units).
  So does a change between two usual spellings of a unit, which `core/units` lists. It leaves out any that could be another unit, such as `C` and `ton`.
- **Left open.** Any other respelling looks like a change of units, so the valve refuses commands until it has its file. `apply` and `apply --dry-run` name such flows, but ask for no consent.
  To close the gap, the valve would have to get its file first, and take both meanings for a while.
- **Cost.** Devices' files hold their flows' revisions.
- **Tests.** `EditedUnits.FillingInABlank*`, `EditedUnits.AUsualRespelling*` and `Units.*`. `EditedUnits.KnownIssue*` shows what is left.
