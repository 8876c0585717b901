# A drill's gateway listened at the real one's address

- **Found by** a tester, a model.
- **Showed as** 65 of the drill's readings at a real client, and false receipts.
- **Cause.** Ports were drawn for the gateways in the files, and one that `apply` had kept in force was added afterwards.
- **Fix.** `restore --drill` and a drill's `run` draw ports for the gateways that are to start. No real client could finish a handshake there now.
- **Cost.** None.
- **Test.** `test_a_drill_has_ports_of_its_own_for_a_gateway_that_the_files_lack`.
