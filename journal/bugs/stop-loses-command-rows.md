# A controller that stopped in good order left commands without a row

Found by the record tester, a model. After 8 stops by SIGTERM, history lacked 11 of 2,130 commands. With the fix it lacked 0 of 2,088.

The cause, the fix and its tests are those of [finish-drops-commands-in-flight](finish-drops-commands-in-flight.md).
