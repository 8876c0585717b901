# History ended on the word of a controller that had lost the flow

**Found by** the clients' tester, a model, twice.

**Showed:** after a frozen primary thawed, the valve's last row was `degraded` for good. After a planned handover it was `closed`. The controller in charge had it admitted.
**Cause:** each controller wrote only its own changes, and rows don't name their writer. Nobody ended what the other had written last.
**Fix:** a controller's claims list the status rows that it is sending, and say whether it goes on writing. One that finds a later row of another state writes its own state again, if the other has closed the flow, stopped writing or gone, or if it has the valve itself.
**Thought of and dropped:** leaving out the deposed controller's rows, since it marks before it can know that it is deposed, and its application did see that mark. And passing the observers' statuses to controllers: those are dropped when a standby stops writing, which is one of the cases.
**Wrong at first:** the row was written without a word to the listeners. The outside check found it: history may hold nothing that no controller was told.
**Cost:** one more row and one more `on_status`, 0.3 to 0.4 s later. While two controllers both write of a sensor and differ, the last row is either's.
**Tests:** `TwoWriters.*`.
