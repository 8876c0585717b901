# One valve obeyed and confirmed another's commands

Found by the operator's tester, a model.

**How it showed.** After `provision` from a backup two changes old, PV-201 confirmed 3 of 3 commands for PV-202.

**Cause.** `provision` numbered from its own file alone, a key depended on the address and not the name, and gateways never compared names.

**Fix.** See [telling-lists-apart.md](../telling-lists-apart.md). The folder catches up; failing that the key differs, and the gateways refuse the lists and give the cure.

**Cost.** Provisioning again waits up to 2 s for gateways that don't answer.

**Test.** `RestoredState.CatchesUp*`, `RestoredState.OnAnotherMachine*`, `ChangedLists.AnAddedDevice*`, `Lists.*`, and `test_lists.py`, which follows the cure.
