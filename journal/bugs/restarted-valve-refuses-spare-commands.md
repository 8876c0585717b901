# A restarted valve obeyed, and then lost its commands for seconds

- **Found by** a tester, a model, beside [the gap as a split heals](valve-loses-commands-as-a-split-heals.md), which had another cause.
- **Showed as** a gap of 1.75 s after a valve's first commands, with drops as `sent_before_start`.
- **Cause.** A valve that has been silent is marked, so its commands are spare. The air had no code for a spare command with a short life. The valve had to take each for up to 4 s old, and so for older than its own start.
- **Fix.** Each spare command has a bit for its life. That was once undone, because two known issues then fell below their floors on their pinned seeds: seed 55 of `DeadValves` to 0.60, and seed 9 of `JammedBand` to 0.45.
- **Cost.** The air is version 8.
- **Test.** `Splits.ARestartedValveThatHasObeyedLosesNoMoreCommands`.
