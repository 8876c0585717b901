# A valve whose flow was removed never failed safe

Found by the tester of the connectors, a model, on real processes.

**How it showed.** The row of a valve at 80 was deleted, and the device got its new file. The valve stayed at 80, and nobody could command it.

**Cause.** Closing a flow disarmed its watchdog.

**Fix.** A closed flow's watchdog runs on, and opening it again does not put that off. A removed flow's fires at once, while the program can still look the flow up. If it waited, it could move a valve that is by then commanded under a new name.
The stand-in device does the same when its file is deleted or is for a new transmitter. A program that exits must put its valve in a safe state itself.

**Cost.** A program that closes a valve now gets `on_watchdog` and the fail-safe value.

**Test.** `FailSafe.*`. Two older tests expected no watchdog after a close, and now expect one: `Commands.StopWhenTheApplicationClosesTheFlowFromAHandOver` and `Watchdog.StartsAfreshWhenTheFlowOpensAgain`.
