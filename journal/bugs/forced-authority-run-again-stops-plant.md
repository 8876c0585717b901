# Running an unfinished `renew authority --force` again stopped the plant

Found by the tester of access, a model.

**How it showed.** With a gateway off, `--force` said "Not finished". The second run made another authority, and shut out the air and the clients.

**Cause.** The last step demanded every gateway despite `--force`, after it had erased the only sign of an open renewal.

**Fix.** A note keeps the renewal open until its success. `--force` succeeds with a majority, and names what it shuts out. No cost.

**Test.** `test_retired_authority.py: test_force_goes_on_without_a_gateway_*`, and `test_random_renewals.py`.
