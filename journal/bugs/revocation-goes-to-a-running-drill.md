# Commands that named no plant took a drill for it

- **Found by** a tester, a model.
- **Showed as** "Revoked.", while the client went on moving real valves.
- **Cause.** `find_state_folder` counted a drill like any running plant.
- **Fix.** A drill is found only by its folder or `--state`, and `--revoke` says when it was one. A drill's backup is restored only with `--drill`.
- **Cost.** None.
- **Test.** `test_a_drill_is_found_only_by_its_name`.
