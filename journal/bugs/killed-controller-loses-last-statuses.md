# History lacked a killed controller's last changes of status

**Found by** the check from outside.

**Cause:** rows went at the next beat, and only once the last batch was answered.
**Fix:** changes are written to a gateway's socket before the application hears of them. Up to 64 batches and about 3,000 rows may be unanswered.
**Cost:** more and smaller batches while flows change state.
**When it is cut off:** changes that no gateway confirms go to a file in the client's folder, once a second and at the exit. The next controller there stores them. Only a kill within that second loses them. Closing that gap would take a sync ahead of each callback, so a slow disk would delay marks.
**Tests:** `Notes.HaveTheLastChangeOfStatusOfAControllerThatIsKilled` and `HaveAMarkThough*`. `OfAControllerThatIsKilledWhileCutOff*` and `test_the_marks_of_a_controller_*` test the file. `test_known_issue_a_cut_off_controller_*` shows the last second; with the kill 3 s later, the mark is kept.
