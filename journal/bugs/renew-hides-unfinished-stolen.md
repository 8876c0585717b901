# `renew` reported all well while the stolen authority still commanded

Found by the tester of access, a model.

**How it showed.** After a `--stolen` that had reached no gateway, plain `renew` exited with 0.

**Cause.** It ignored gateways that did not answer, and judged by the state folder's files.

**Fix.** It names silent gateways. It exits with 1 if no majority answers, if a call fails over a certificate, or if a renewal is open. The cost: it exits with 1 for a stopped plant.

**Test.** `test_retired_authority.py: test_after_a_theft_it_is_unfinished_*`.
