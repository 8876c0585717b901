# `run` took channels that `apply` had refused

**Found by** a tester, a model, on the real programs.

**Showed.** A device on another machine was not heard after a restart of `run`, and nothing said why.

**Cause.** `apply.ungranted` had no channels.

**Fix.** `apply` notes the refusal. From then until the next `apply`, a stopped plant holds back every list that `apply` would refuse, and says how to force it.

**Cost.** None.

**Test.** `test_run_leaves_out_channels_that_apply_refused`.
