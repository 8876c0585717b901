# A slow receipt made Modbus show the fail-safe value of a valve that obeyed

- **Found by** the tester of the fixes of valves' states, a model.
- **Showed as** 0 in 34 of 200 reads of a register with the substitute `last`, while the valve stood at 70.
- **Cause.** The new state of a valve calls its watchdog run out with no allowance for receipts on their way, and the register guessed the fail-safe value at once.
- **Fix.** A server that has the valve guesses it only once a receipt could no longer come. The quality is `stale` meanwhile.
- **Cost.** For that second, `last` still has the last command of a valve that has just failed safe. `watchdog_ran_out` itself can still flicker under a tight watchdog.
- **Test.** `RegisterBank.ShowsWhereAValveStandsWhateverItsSubstitute`.
