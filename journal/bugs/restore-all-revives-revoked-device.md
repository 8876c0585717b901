# Gateways that were all restored served with old lists, or with retired keys

**Found by** a tester of the operator's tools, a model.

**Showed:** after every gateway was restored and `renew` had succeeded, a transmitter that had been replaced was heard and commanded again. If the state folder was restored too, the retired plant key stayed in force, and every real device was cut off.
**Cause:** a command sent such gateways only the folder's revoked clients and keys. And since they answered, it took them for witnesses, and did not read the record of renewals.
**Fix:** a gateway's first report says that it is a restored one. The command then reads that record, and sends the lists ahead of the names that let the gateway serve.
At first those lists came from the record of numbers, which an undeclared rehearsal writes too. A tester so removed a real valve. They now have a record that no copy beside its original writes.
**Left:** until a command reaches them, the gateways store a revoked device's rows, though they serve nobody.
The tester's script for the second case still counted one reading under the retired key. The keys were then sent earlier, and a copy of the script got a pause of 2 s, after which it counted none. Which of the two did that is not known.
**Cost:** a command waits for a gateway's first report before it sends a request.
**Test:** `test_gateways_that_are_all_restored_hear_no_transmitter_that_was_replaced_since` and `test_gateways_that_are_restored_with_the_state_folder_get_the_recorded_keys`. Also `AfterARehearsal.ThatIsNotDeclaredABackupKnowsThePlantsOwnLists`.
