# The last Modbus write before a stop was not in history

Found by the connectors tester, a model. It showed in 36 of 36 stops, and with the fix in 0 of 12.

The cause, the fix and its tests are those of [finish-drops-commands-in-flight](finish-drops-commands-in-flight.md).
