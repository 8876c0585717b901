# `restore` refused a backup from before two gateways were added

- **Found by** a tester, a model.
- **Showed as** exit 2, also for a drill.
- **Cause.** The backup's files counted as an edit that takes two gateways' stores away, though those were gone already.
- **Fix.** A restore provisions as `--recover` does, and guards the backup's own stores instead.
- **Cost.** None.
- **Test.** `test_a_backup_from_before_two_gateways_were_added_is_restored`.
