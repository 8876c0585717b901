# History lacked a killed controller's last changes of status

**Found by** the check from outside.

**Cause:** rows went at the next beat, and only once the last batch was answered.
**Fix:** changes are written to a gateway's socket before the application hears of them. Up to 64 batches and about 3,000 rows may be unanswered.
**Cost:** more and smaller batches while flows change state.
**Still open:** a controller that is killed while it reaches no gateway, or together with the gateway that it chose, still loses them. Closing that takes a synced log on the controller's own disk ahead of every callback.
**Tests:** `Notes.HaveTheLastChangeOfStatusOfAControllerThatIsKilled` and `HaveAMarkThough*`. `KnownIssueLackTheMarksOfAControllerThatIsKilledWhileCutOff` shows the rest.
