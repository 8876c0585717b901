# An export skipped the rows that a gateway mended meanwhile

Found by a tester, a model, on real processes.

**How it showed.** With a busy reader, an export lacked 74% of its readings, and exited with 0.

**Cause.** A gateway listed its log once. Repair put the damaged batches beyond the listing, and by the next reply there was no damage to report.

**Fix.** Each request of an export also lists the segments that have been closed since, and the last lists the open one. Of those, only batches that are no newer than the first listing count, so the export still ends.

**Cost.** One more read of the open segment for each export.

**Test.** `Scan.AnExportHasTheRowsThatAreMendedWhileItsReaderIsBusy`, and `Scan.AnExportEndsThoughRowsKeepComing` for the end.
