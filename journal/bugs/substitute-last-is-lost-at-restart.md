# After a restart in a fault, a register with `last` has no value

**Found by** a tester of the fix to `last`, a model.

**Showed:** it held -32768, though history had sound rows.
**Cause:** a start restores only the newest row. Before `last` passed over faults, it showed the faulty value, which was worse.
**Fix:** none yet. The search should go on to the newest sound row.
**Cost:** None.
**Test:** `Start.KnownIssueRestoresNoSoundValueFromBeforeAFault`.
