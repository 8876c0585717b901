# A removed gateway's folder stayed if `apply` was cut short after its last step

**Found by** a tester, a model, on the real programs.

**Showed.** Another `apply` exited with 0 and left it there. After the next removal, `run` refused to start.

**Cause.** Only a run that had a step to take set folders aside. By reading, each run also began by forgetting which gateways an earlier one had kept.

**Fix.** Every run sets them aside once all gateways have caught up, and a kept gateway stays on record until it has left or has its row back.

**Cost.** None.

**Test.** `test_the_folder_of_a_leaver_is_set_aside_though_apply_was_killed_at_the_end`. The kept gateways have no test.
