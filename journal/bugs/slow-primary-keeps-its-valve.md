# A primary behind a slow wire kept a valve that it could not move

- **Found by** a tester of valves, a model.
- **Showed as** 14 s without a command, while the standby had a sound wire.
- **Cause.** A gateway counted as a way to the valve however long its wire took.
- **Fix.** It does not if the wire takes longer than D.
- **Cost.** None.
- **Test.** `SplitControllers.SoDoesOneWhoseWire*`.
