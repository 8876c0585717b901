# History lacked a killed controller's last changes of status

**Found by** the check from outside.

**Cause:** rows went at the next beat, and only once the last batch was answered.
**Fix:** changes are written to a gateway's socket before the application hears of them. Up to 64 batches and about 3,000 rows may be unanswered.
**Cost:** more and smaller batches while flows change state.
**When it is cut off:** each change is first appended to a file in the client's folder, and the next controller there stores it. That file was at first written once a second, which lost the last second. A kill needs no sync, only a write, so only the sync is left to each second.
Another thread writes. A round of changes [waits a few milliseconds](slow-client-disk-delays-mark.md) for that write. So a power cut, or a disk that hangs, can still cost a cut-off controller its last marks: to wait for the disk would make marks late.
**Tests:** `Notes.HaveTheLastChangeOfStatusOfAControllerThatIsKilled` and `HaveAMarkThough*`. `OfAControllerThatIsKilledWhileCutOff*` and `test_the_marks_of_a_controller_*` test the file. `test_a_cut_off_controller_*` kills it at once.
