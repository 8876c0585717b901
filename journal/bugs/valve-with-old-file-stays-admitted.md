# A valve with an old file failed safe between commands, and stayed admitted

**Found by** testers, who were models.

**Showed:** after its period had grown, a valve that kept its earlier file shut in every period. Each command was confirmed.
**Cause:** only the valve knew its watchdog.
**Fix:** valves [report their watchdog](../reported-watchdogs.md). A controller marks one whose watchdog is under the row's period and D, and names its file.
**Cost:** a valve whose period is raised that far by `propose` is marked too, until it has a file to match.
**Test:** `test_one_that_is_left_with_its_old_file_is_marked` and `OutdatedParts.AValve*`.
