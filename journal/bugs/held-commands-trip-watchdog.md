# A valve failed safe while it held fresh commands

Found by the tester of the record, a model, on real processes.

**How it showed.** After an outage of 1.1 s, a valve with D = 1.5 s went to its fail-safe value and then took five commands at once.

**Cause.** A command behind a gap waited for the lost ones, with no regard to the watchdog.

**Fix.** It waits no longer than until the watchdog is due.

**Cost.** The command that it waited for is dropped if it still comes.

**Test.** `Watchdog.DoesNotFireWhileACommandWaitsBehindAGap`.
