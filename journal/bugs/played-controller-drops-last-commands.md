# A scenario's controller left its last commands without a row

**Found by** the developers, models, by reading, after [finish-drops-commands-in-flight](finish-drops-commands-in-flight.md).

**Showed:** with a deadline of 20 s and a valve that lost power near the end, 4 commands of `punctual run` had no row in the state folder's history.
**Cause:** that controller never called `finish`. A scenario's last 3 s are silent, which hid it for short deadlines.
**Fix:** it calls `finish`. Its application has ended by then, so the record does not show the valves being closed.
**Cost:** a run ends up to 2 s later.
**Test:** `Scenarios.test_commands_that_are_in_flight_at_the_end_get_their_rows`.
**A wrong guess:** the test first asked for a row for every command. One that is turned down because the controller is not yet in charge has no serial, and so no row.
