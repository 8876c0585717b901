# With `operator` revoked, `provision` could not ask the gateways

A lead of a tester, a model.

**Cause.** It asked as `operator`, whatever `PUNCTUAL_ACCESS` said, and took being turned away for silence. So it numbered the lists blind.

**Fix.** It has the plant's authority, and asks with a reader's credential that it makes for that and does not keep. Following `PUNCTUAL_ACCESS` was rejected: it may be unset, or lead to another plant at the same addresses, whose numbers would then be saved.

**Test.** `test_lists.py`, `test_the_state_learns*`.
