# A restored state folder did not dial gateways that were added since

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** `credential --revoke` never got its majority, and `apply --addresses` found no plant.

**Cause.** Only `apply` followed the addresses in the lists, and it ignored those that it was given until it had connected.

**Fix.** Whatever reads the lists with the authority follows them, and `apply` dials the given addresses too.

**Cost.** None known.

**Test.** `test_folders_from_before_two_gateways_were_replaced_still_serve`.
