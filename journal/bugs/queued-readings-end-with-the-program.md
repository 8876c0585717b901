# Readings that waited in a program's queue at its end were never charged

**Found by** a model that checked a Python controller's record.

**Showed:** after four restarts, 157 promised readings of 2,000 had never reached the program, where 100 may miss. The flow was admitted, with 95 left.
**Cause:** a reading counts as on time once it is queued. The queue counted towards a mark, but was in no checkpoint.
**Fix:** the promised readings in the queue are among a checkpoint's further misses, even after a mark, and its exposure reaches back over them. That covers a kill too, and any program that calls `queued`.
A standby that was handed them is not charged. Python reports its whole inbox as it closes.
**Cost:** a flow whose queue changes is saved again, at most once a beat.
**Test:** `LeftInTheQueue.*`.
