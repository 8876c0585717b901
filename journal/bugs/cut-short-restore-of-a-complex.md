# A complex's restore that was cut short failed when it was run again

- **Found by** the tester of the fixes of `restore`, a model.
- **Showed as** exit 2, and the advice to move a finished area's stores away.
- **Cause.** That area looked like a state folder that had survived with later history.
- **Fix.** Stores that are as a restore of the same backup left them are kept, and the rest of the restore is repeated.
- **Cost.** None. A drill still needs a new folder.
- **Test.** `test_a_finished_restore_can_be_run_again_with_the_same_backup_only`.
