# A valve obeyed commands outside its `min` and `max`

**Found** by a model that reviewed the defaults.

**Cause.** Only sensors' files had their limits, and `DeviceClient` used none.

**Fix.** A valve's file has them too, and `ValveGuard` refuses what is outside.

**Cost.** Wider limits take effect only once the device has its new file, which `apply` says.

**Test.** `DeviceClient.HoldsValvesToTheirLimitsAndLeavesThoseOfReadingsToTheLists` and `InstrumentColumns.AValveNeedsItsFileForWiderLimitsAndNotForNarrower`.
