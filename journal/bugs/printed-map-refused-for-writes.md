# The Modbus server refused its own printed map for writes

- **Found by** a tester, a model.
- **Showed as** exit 2 with `--allow-writes`, if a valve had two values.
- **Cause.** The printed rows say where further values are read. They are written side by side, which no row could say.
- **Fix.** A valve whose rows are of the printed kind is written as in the default map.
- **Cost.** None. Such a map's integers still hold their type's limit for no value, as in any map of one's own.
- **Test.** `UserMap.TheDefaultMapAsItIsPrintedTakesTheSameWrites`.
