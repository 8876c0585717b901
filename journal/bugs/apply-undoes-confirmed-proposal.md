# `apply` silently undid a change that was confirmed during its watch

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** A valve's `max` went back from 40 to 100.

**Cause.** Each rollout took every row from the files.

**Fix.** Rows that a controller has edited meanwhile are kept. If it has changed more, `apply` stops and says so.

**Cost.** None known.

**Test.** `Rules.TellAControllersEditOfARowFromAnyOtherChange`. The whole of it was checked only with the tester's script.
