# Replacing the gateways one at a time forgot every budget

- **Found by** a tester, a model.
- **Showed as** 38 promised misses of 20, with the controller off during the replacements.
- **Cause.** Gateways never copied each other's checkpoints.
- **Fix.** They do whenever their link comes up. A new machine under an old address learns that from its peers' record of boot counts, and is not whole until it has theirs. See [budgets-by-majority.md](../budgets-by-majority.md).
- **Test.** `Custody.MachinesThatAreReplacedOneAtATimeKeepTheCheckpoints`.
