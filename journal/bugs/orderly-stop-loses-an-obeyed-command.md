# An orderly stop of all gateways lost commands that valves had obeyed

- **Found by** a tester, a model, on real processes.
- **Showed as** 5 to 15 obeyed commands without a row in six stops, and no warning. All gateways got SIGTERM, and the controller ended 0.3 s later.
- **Cause.** A gateway serves on while its store closes, and so carried commands for 10 to 65 ms after its last note. Its peers had closed their disks too, and none counted as failed. A restart has the same gap for as long as its deputy serves.
- **Fix.** A gateway that stops takes no command once it has closed its log. One that restarts, or whose disk has failed, carries on. It leaves the commands and copies that no controller has written in its place, from which the next start keeps them. It also counts as failed until the controller has written that far, so history warns if a power cut ends the restart.
- **Cost.** A stop without a hand-over begins its gap in commands earlier, by the time that the store takes to close. A controller that is killed within about 2 s of two restarts can get a needless warning.
- **Left.** The deputy carries for a few milliseconds after it has given its place. Only its two peers have those commands.
- **Test.** `CommandAtClosedDisks.*`.
