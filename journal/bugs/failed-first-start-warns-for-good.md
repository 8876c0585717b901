# A start that failed put the history in doubt for good

Found by the operator's tester, a model, from a lead of the fixer of budgets, a model.

**Cause.** A gateway raised its boot counter before it opened its store and bound its ports. To the next start that was a life which had ended in a crash, and two of those are a possible loss.

**Fix.** A start tries both ports and opens its store before it raises the counter. One that fails as it begins to serve closes its store as a stop does.

**What failed.** The first fix tried only the ports, so a `--disk` that can't be made still counted as a crash.

**Tests.** `test_renamed_gateways.py`: `test_a_start_that_finds_its_port_taken_puts_nothing_in_doubt` and `test_a_start_that_fails_later_puts_nothing_in_doubt`.
