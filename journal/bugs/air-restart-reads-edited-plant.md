# An air that `run` started again read the plant's edited files

**Found by** a tester, a model. `gateway_radios = 4` was written for the next start, and later the air was killed. The plant stayed dead.

**Cause.** The new air loaded the user's folder again.

**Fix.** Without a scenario, `run` gives the air its radio settings on the command line, and the air reads none of the plant's lists or settings. Its nodes
came from `air/sites` already. Traces are still read from their files, as `apply` may add nodes to one. With a scenario, the air is never started again.

My first version put the settings in a file. `test_full_disk.py` showed that `run` then could not start on a full disk.

**Test.** `test_it_comes_back_with_the_settings_that_it_began_with` in `tests/live/test_air_layout.py`.
