# A backup lacked a trace outside the plant's folder

- **Found by** a tester, a model.
- **Showed as** exit 0, and a restore that failed on an empty machine.
- **Cause.** The original was checked, and not the copy.
- **Fix.** Such a trace is saved under `traces/`, the copy's `plant.toml` names it there, and the copy is read back. Scenarios are saved too, and a file whose name is not UTF-8 no longer ends the backup.
- **Cost.** That `plant.toml` loses its comments. A trace outside the folder that only `--set` names gives exit 1.
- **Test.** `test_a_backup_has_scenarios_a_trace_beside_the_plant_and_a_file_whose_name_is_not_utf_8`.
