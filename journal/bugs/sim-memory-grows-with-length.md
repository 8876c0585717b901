# `sim`'s memory grew with the run's length

Found by the files' tester, a model.

**How it showed.** A 20 ms flow took 191 MB for four hours, against 23 MB for ten minutes.

**Cause.** The report held all of one flow's rows, and a table of its payloads, to judge them.

**Fix.** Those lists are `PagedVector`s, with 1 MiB each in memory, and quantiles come from exact counts of each value. The rules are unchanged, and the pilot's `alarm` gives the same record byte for byte. A streaming judge would have meant writing the rules again. Mapped files would have stayed resident, and failed by SIGBUS on a full disk.

**Cost.** More room under `TMPDIR` while a long flow is judged. A flow's changes of state are still all in memory.

**Test.** `ValveReport.JudgesALongRunInLittleMemory`, `PagedVector.*`.
