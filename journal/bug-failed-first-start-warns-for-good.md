# A start that found its port taken put the history in doubt for good

Found by the operator's tester, a model, from a lead of the fixer of budgets, a model.

**Cause.** A gateway raised its boot counter and opened its store before it bound its ports. To the next start that was a life which had ended in a crash, and two of those are a possible loss.

**Fix.** A start tries both ports first, unless it takes over from a running gateway.

**Left.** A start that fails later, as for a `--disk` that can't be made, still counts as a crash. That errs on the side of a warning.

**Test.** `test_renamed_gateways.py`, `test_a_start_that_finds_its_port_taken_puts_nothing_in_doubt`.
