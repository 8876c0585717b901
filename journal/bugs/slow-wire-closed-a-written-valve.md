# On a slow wire, a bridge closed a valve that was still being written

- **Found by** the tester of the last fixes, a model.
- **Showed as** `closed` in history 4 s after the right mark, and a reason that asked for a controller.
- **Cause.** Such writes are now refused as late, and a refused write kept only an unreachable valve open.
- **Fix.** Writes that go on also keep a valve open whose wire takes its whole deadline.
- **Cost.** That server keeps the valve from a standby, as it does a dead one.
- **Test.** `QueuedWrites.ThatGoOnOverAWireThatIsTooSlowKeepTheirValveOpenSoThatItIsMarked`.
