# The audit trail showed a plant's first change twice

- **Found by** a tester of the last fixes, a model.
- **Showed as** a second row, as made by its folder, from a gateway that had been off during the change and then started with the new files.
- **Cause.** A gateway with stored lists waits for its peers before it follows its folder, and records nothing if they have those lists already. The first version is stored under another name, so that change was taken and recorded at once.
- **Fix.** The first version counts as stored lists when the folder has a later one.
- **Test.** `test_one_that_gets_the_first_change_in_its_files_does_not_record_it_again`.
