# `finish` did not wait for commands in flight

Found by the library tester, a model. An application sent a last command and called `finish`. The valve obeyed, but the
command got neither a result nor a row.

**Cause.** A command's row is made when it ends, and `finish` waited only for rows that were made already.

**Fix.** `history_kept` also waits for commands without an outcome. That alone would not do for a long deadline, or an
application that goes on sending. So `finish` first calls `Controller::wind_up`, which closes the valves in its charge,
takes none again, and ends as `unknown` what has no receipt after half of the patience. Turning commands down on an
open flow was considered, but each would count as a promised miss.

**Cost.** A stop takes up to a second longer. Each valve gets a `closed` row. No command is sent after `finish`.

**Tests.** `WindUp.*` in tests/controller/wind_up_test.cpp. All three fail without the fix.
