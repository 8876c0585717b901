# The manual's way on from two restored gateways brought revoked devices back

Found by the operator's tester, a model.

**How it showed.** With the third gateway gone, the operator copied `revoked.txt` and deleted `folder.mark`, as told. A revoked sensor was heard, and a revoked valve confirmed a command.

**Cause.** The backups have the old lists too. Deleting the mark vouches for the whole folder, and the manual had only the clients brought up to date.

**Fix.** In the manual alone: copy the state's `gateway.setup` too, and likewise after a snapshot. Nothing that the two gateways have shows that their lists are old. Running `apply` afterwards was rejected, since the devices are heard until then.

**Test.** `test_lists.py`, `test_the_manuals_way_on*`, follows the new steps. The program is unchanged, so it guards the steps and did not fail before.
