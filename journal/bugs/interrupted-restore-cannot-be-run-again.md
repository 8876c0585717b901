# A restore that was stopped could not be run again

- **Found by** a tester, a model.
- **Showed as** exit 2, "is in use", and a half-made folder that might start.
- **Cause.** Only an orderly failure cleaned up, and nothing told a draft from a plant.
- **Fix.** A restore marks what it is about to write. `run`, `provision` and the commands that need keys refuse a marked folder, and the next restore removes what the mark names. That also covers SIGKILL and a power cut, which a handler would not.
- **Cost.** None.
- **Test.** `test_a_restore_that_is_killed_starts_nothing_and_can_be_run_again`.
