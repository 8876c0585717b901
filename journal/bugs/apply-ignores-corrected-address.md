# `apply` ignores a new gateway's corrected address

**Found** by a tester, a model, at 726987eb. `apply --addresses` added a gateway with a wrong address, and waited for it in vain. Run again with the right one, it kept the wrong one without a word. `provision` cured it in the one run tried.

**Cause.** `Change::Change` takes new addresses only for gateways that are not listed yet, and the first `apply` has listed this one.

**Fix.** A newcomer without a vote takes its first stage again, with the new address. That counts as a step, so running clients dial it. Of any other gateway that is given another address, `apply` says that it keeps its own.

**Cost:** none.

**Test.** `test_a_new_ones_corrected_address_is_taken`.
