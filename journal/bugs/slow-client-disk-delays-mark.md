# A cut-off controller's slow disk made its marks late

- **Found by** the clients' tester, a model.
- **Showed as** 22 and 23 promised misses where 20 are allowed, with writes of 0.3 s.
- **Cause.** A mark waited up to 200 ms for its `.unsent` file, and marks are made only 20 ms early.
- **Fix.** It waits for the host to run the writing thread, but only 5 ms for the disk, and not at all behind a slow write. Later rows queue for that thread. The same case now has 15 misses.
- **Cost.** A cut-off controller that was killed before a write of over 5 ms had ended lost those marks from history.
- **Since then** the file has gone, and [the gateways write that a controller fell silent](../silent-controllers.md). The tests are `SilentController.*`.
