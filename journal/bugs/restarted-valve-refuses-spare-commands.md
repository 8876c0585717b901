# A restarted valve obeyed, and then lost its commands for seconds

- **Found by** a tester, a model, beside [the gap as a split heals](valve-loses-commands-as-a-split-heals.md), which had another cause.
- **Showed as** a gap of 1.75 s after a valve's first commands, with drops as `sent_before_start`.
- **Cause.** A valve that has been silent is marked, so its commands are spare. The air had no code for a spare command with a short life. The valve had to take each for up to 4 s old, and so for older than its own start.
- **Fix.** A spare command says whether its life is long, as the others do.
- **Cost.** One bit in each spare command.
- **Test.** `Splits.ARestartedValveThatHasObeyedLosesNoMoreCommands`.
