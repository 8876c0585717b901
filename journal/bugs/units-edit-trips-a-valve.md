# Filling in a valve's units tripped it

- **Found by** a tester of valves, a model. It was never released.
- **How it showed.** `apply` changed `float` to `float[%]`, and then respelt the unit twice. The valve failed safe two or three times, though it read its file from the state folder.
- **Cause.** Controllers seal with a new meaning at once, and the valve finds its file later.
- **Fix.** Filling in a blank [keeps the meaning](../labelled-payloads.md#blank-units).
  So does a change between two usual spellings of a unit, which `core/units` lists. It leaves out any that could be another unit, such as `C` and `ton`.
- **Any other respelling** needs [the operator's word](../kept-units.md), and then stops nothing either.
- **Cost.** Devices' files hold their flows' revisions.
- **Tests.** `EditedUnits.FillingInABlank*`, `EditedUnits.AUsualRespelling*` and `Units.*`.
