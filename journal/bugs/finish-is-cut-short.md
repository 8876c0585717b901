# A stop, a second signal or a closed pipe cut `finish` short

**Found by** the clients' tester, a model, as three finds: `finish-after-stopped-run-until`, `second-signal-drops-command-rows` and `ctrl-c-in-pipe-drops-command-rows`.

**Showed:** commands that had moved a valve had no row: in 5 of 5 stops that ended `run_until`, 3 of 34 under `timeout`, which signals twice, and 5 of 6 of `punctual controller | tee`.
**Cause:** `finish` ran the loop like any other caller, so whatever ends a run ended it: a stop from before or meanwhile, or a listener's exception. In the pipe, SIGPIPE came first.
**Fix:** `finish` runs the loop through stops and exceptions, and hands both on when it is done. `punctual controller` ignores SIGPIPE, and finishes even if its output has failed.
**Cost:** a second Ctrl-C does not shorten the wait of up to 2 s. In that pipe, the exit status is 3.
**Tests:** `Loop.SeesALastDuty*` and `tests/live/test_last_commands.py`.
