# After the clocks are set back, status history ends on an old state (open)

**Found by** a tester, a model, on the real programs.

**Shows:** the gateways' clocks are set back an hour, and the controller restarts. For that hour its changes come before the old ones in history, which ends on `admitted` while the flow is degraded. A reader that goes on by `from_serial` never gets them.

**Cause:** a change's serial is its date, and is kept rising only within one process. Gateways' changes are alike, and `punctual history` sorts by date.

| option | verdict |
|---|---|
| Work the serial out from the steps that pulses tell of | Dropped on paper. It misses a step while the gateways are off. After a brief leap of years, the order would break once that step is forgotten |
| Add every step back to all later serials | Dropped on paper. Controllers of 0.3.0 would be behind for good |
| Each gateway keeps the highest such serial that it has stored, and gives it in its pulses. While that is ahead of the date, controllers number on from it, and `punctual history` goes by the serials | The one to build. It was drafted, but not compiled or tested |

**Test:** `Notes.KnownIssueLoseTheirOrderAcrossControllersOnceTheClocksAreSetBack`.
