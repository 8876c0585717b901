# `propose` turned a valve's flow into a sensor's

**Found by** the tester of old leads, a model.

**Showed:** history gave the valve's receipts as readings, and none of its commands. `apply` then refused the unedited files.
**Cause:** only the files were held to the rule that a flow keeps its device and direction.
**Fix:** `propose` throws. Gateways don't check it: lists that 0.1.0 let differ in this would stop working together.
**Test:** `CommandedValve.KeepsItsDeviceAndDirection`.
