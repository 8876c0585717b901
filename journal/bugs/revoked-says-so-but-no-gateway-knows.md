# `--revoke` said "Revoked." though no gateway had the name

Found by the tester of access, a model.

**How it showed.** A plant was tried with `run`, and its gateways then ran from copies. A commander was revoked while they were off. The command exited with 0, and the valve later confirmed 3 of its 3 commands.

**Cause.** A list in a folder that `run` had left behind counted as that gateway's confirmation.

**Fix.** Only an answer counts. Marks for "runs from here" were considered, but nothing in a folder shows that it has been copied. The cost: on a stopped plant the command exits with 1, although the next `run` does read the name.

**Test.** `test_retired_keys.py: test_a_folder_that_run_has_left_behind_confirms_no_revocation`.
