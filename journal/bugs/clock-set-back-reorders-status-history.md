# After the clocks were set back, status history ended on an old state

**Found by** a tester, a model, on the real programs.

**Showed:** the gateways' clocks were set back an hour, and the controller restarted. For that hour its changes came before the old ones in history, which ended on `admitted` while the flow was degraded. A reader that went on by `from_serial` never got them.

**Cause:** a change's serial is its date, and was kept rising only within one process. Gateways' changes were alike, and `punctual history` sorted by date.

**Fix:** each gateway keeps the highest such serial that it has stored, and gives it in its pulses. While that is ahead of the date, controllers number on from it. `punctual history` puts such rows after the date that their serials show.

| option | verdict |
|---|---|
| Work the serial out from the steps that pulses tell of | Dropped on paper. It misses a step while the gateways are off |
| Add every step back to all later serials | Dropped on paper. Controllers of 0.3.0 would be behind for good |

**Cost:** 9 bytes a pulse, and a small note in each sync that has a change. Until the date has caught up, a controller of 0.3.0 still numbers by its own clock.
A gateway learns the serial from live batches only, so the controller must hear one that stored the last change, or a later one.

**Tests:** `Notes.KeepTheirOrderAcrossControllersOnceTheClocksAreSetBack` and `Pulses.GiveTheLastChangesSerial*`. The command's order was checked only with the tester's script.
