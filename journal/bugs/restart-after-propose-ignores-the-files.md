# After two proposals, a restart ignored the plant's files

Found by the operator's tester, a model.

**How it showed.** `run` gave edited lists version 2, and the gateways, at 3, ignored them. With a renamed gateway, their trouble asked for `apply`, and `apply` asked for a restart.

**Cause.** `run` provisions while no gateway can be asked. `apply` learnt the version, and threw before it saved it.

**Fix.** Before edited lists are numbered, `run` and a `provision` that no gateway answers read the lists in the stores within the state folder, but not one that may be another plant's. For stores elsewhere, an `apply` that refuses a change of gateways saves what it has learnt, so the restart that it asks for works.

**Rejected.** Catching up at every start: a restart with unedited files would then undo proposals, which it keeps today.

**Tests.** `test_lists.py`, `test_a_restart_takes_the_files*` and `test_the_state_learns*`.
