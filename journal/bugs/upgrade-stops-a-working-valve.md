# A valve that worked under 0.3.0 obeyed nothing after the upgrade

- **Found by** a tester of valves, a model. It was never released.
- **How it showed.** Its units had been filled in, and its file not copied. No command was confirmed in 45 s, and its state said only that it was on trial.
- **Cause.** The seal took a blank for other units. A valve that could not open a command told nobody.
- **Fix.** Filling in a blank [keeps the meaning](../labelled-payloads.md#blank-units). After a true change, the valve's proofs say that its commands fail to open, and the mark and the commands' outcomes name its file.
- **Cost.** Such a valve reports once a second, in the place of its heartbeats. It is not admitted meanwhile. A valve learns of its old file only by a command, and forgets a minute after the last, in case the lists were changed back.
- **Tests.** `EditedUnits.FillingInABlank*`, `EditedUnits.AValveSays*` and `UnreadableCommands.*`.
