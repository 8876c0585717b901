# A command that was dated before the one ahead of it ended late

- **Found by** a tester of valves, a model.
- **Showed as** a result after D + 1 s, by reading and then on the bench.
- **Cause.** Only the oldest command's time was watched.
- **Fix.** Each one's is.
- **Cost.** None.
- **Test.** `Valve.ACommandThatWasIssuedBefore*`.
