# After a restart in a fault, a register with `last` had no value

**Found by** a tester of the fix to `last`, a model.

**Showed:** it held -32768, though history had sound rows.
**Cause:** a start restored only the newest row, and did not search at all once a live reading had come, faulty or not.
**Fix:** a search goes on until the flow has a sound value, or an hour has been searched. At first it judged old rows by the present limits, and a second tester's run of the script still showed the bug. Each row now goes by its own.
**Cost:** a start reads up to an hour of each faulty flow's rows, within the searches' share of the gateways' time.
**Test:** `Start.RestoresTheLastSoundValue*`, `Start.FindsItBehindALongFault*`, `Start.JudgesAValueSound*`.
