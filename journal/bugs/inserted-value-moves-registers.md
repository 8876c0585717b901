# Inserting a value moved the later ones to other Modbus registers

**Found by** a tester, a model, on the programs of 726987eb.

**Showed:** a PLC read a temperature at the pressure's address, as `good`.
**Cause:** the default map, writes and `min` and `max` all go by a value's place, and only values of one payload size had to keep theirs.
**Fix:** a value keeps its place through every edit, and gets it back if it was removed: a second tester had moved one in two edits. To give registers by a value's first appearance instead would have moved them, at the upgrade, in plants that had made such an edit.
**Cost:** to reorder values, or remove any but the last, the flow needs a new name.
**Test:** `Revisions.AValueKeepsItsPlaceAndSoItsRegisters`.
