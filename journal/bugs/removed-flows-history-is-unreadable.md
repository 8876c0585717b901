# A removed flow's history could not be read

**Found by** three testers, all models. It is also `history-hides-removed-flow` and `revoked-device-history-unreadable`.

**Showed.** After a flow was removed or renamed, `history NAME` exited 2, and Python raised `ValueError`. The history of its loop, or of everything, left its rows out and exited 0.

**Cause.** Names were looked up among the listed flows alone. The lists' past kept no flow's loop, and only a lower-case name.

**Fix.** The lists keep each removed flow's name and loop, as `last_rows`. `with_removed` lists them again for the command line and Python. A name that is listed today wins over a removed one.

**Cost.** A new field in the lists, so gateways of 0.3.0 refuse lists from which this release has removed a flow. A flow that an earlier release removed is found by its own name or its device's, in lower case, but not by its loop's: nothing kept that.

**Tests.** `test_removed_and_renamed_flows_are_found_*` in `test_history.py`, and the removed flow in `test_python.py`.
