# Polling `Command.done()` never ended

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** once a receipt was lost, it stayed false.
**Cause:** the call did not count as a sign of life, so the thread that would end the command was paused.
**Fix:** it has that thread catch up, as every other call does.
**Cost:** a hand-over between threads for each poll.
**Test:** `test_a_program_that_idles_with_a_valve_sees_its_command_end_and_its_late_readings`.
