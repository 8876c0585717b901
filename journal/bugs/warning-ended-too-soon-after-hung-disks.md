# If all disks hung before a power cut, the warning ended before the last lost command

- **Found by** a tester, a model, on real processes.
- **Showed as** 17 of a valve's 42 lost commands, for which a query from then on gave no warning.
- **Cause.** After a start, a failure's date is that of the last note. But gateways carry commands until their disks count as failed, 5 s later.
- **Fix.** A warning from such a date runs 5 s longer, unless the gateway had started again by then.
- **Cost.** No start can tell whether its disk hung, so every longer power cut warns about 7 s after it, where it was 2 s.
- **Test.** `CommandAtHungDisks.IsWarnedOfAfterAPowerCut`.
