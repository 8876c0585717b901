# Audit rows that are older than the readings are not copied to a new disk

- **Found by** reading the code. It **is open**.
- **Showed as** a replaced gateway that lacks such a row for good. Once every disk has been replaced, nobody has it.
- **Cause.** Repair copies the log, and `AuditArchive` keeps its rows in notes, which nobody exchanges.
- **Fix.** None was tried. Gateways could exchange their archives.
- **Test.** `KnownIssueEntriesThatAreOlderThanTheReadingsAreNotCopiedToANewDisk`, which is expected to fail.
