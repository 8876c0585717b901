# A killed `apply` left an unproven row in force (partly open)

**Found by** a model that reviewed `apply`.

**Showed.** After SIGKILL in the second watch, the harder row stayed, even through a restart of the plant.

**Cause.** Only the process that had begun a trial took it back.

**Fix.** `apply` forks a copy of itself that outlives it, and takes an open trial back. After a power cut, `run` and `provision` do so.
The gateways could end a trial when the link to `apply` ends. But they can't rewrite the device's file, and a sensor that kept its faster pace under the old row would be marked `over_rate`.
So if the machine with the state folder dies alone, the row still stays until the next `apply`. Its flow is judged by it meanwhile, and marked if it fails.
At first the copy also acted for an `apply` that was cancelled while it waited for the lock, and put that one's files in force. A tester, a model, found that. It now acts only once its `apply` has had the lock:
`test_an_apply_that_is_cancelled_while_it_waits_for_another_changes_nothing`.

**Cost.** One idle process while `apply` runs. A second `apply` during a trial waits 10 s before it is refused.

**Test.** `test_a_killed_trial_leaves_the_old_row` and `test_a_trial_that_a_power_cut_ends_leaves_the_old_row`. `test_known_issue_a_trial_whose_machine_dies_beside_a_running_plant_leaves_the_old_row` shows what is left.
