# `restore` left out the stores of gateways that were replaced since

- **Found by** a tester, a model.
- **Showed as** exit 0, and 100 of 100 confirmed readings missing.
- **Cause.** Only the stores of the present lists' gateways were copied, and the backup's own files were refused as an edit that too few gateways could judge.
- **Fix.** `restore` refuses files that would leave two of the backup's stores unused, and names a single one. The backup's own files now restore, also into a state folder that has survived.
- **Cost.** Later changes of gateways must be applied again. Giving the stores to the new gateways was not tried, since a store belongs to an address.
- **Test.** `test_replaced_gateways_stores_come_back_*`.
