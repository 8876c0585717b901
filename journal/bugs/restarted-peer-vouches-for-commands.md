# A peer that had restarted too vouched for a failed gateway's commands

- **Found by** the tester of the fixes for lost commands, a model.
- **Showed as** obeyed commands with no row, in answers that exited with 0. Either the controller had reached only one gateway before a power cut, or the last gateway was killed with it just after the others had stopped in order. Each lost a command in 5 of 6 rounds.
- **Cause.** One failed gateway is harmless, since its peers have copies. Any peer that knew of the controller counted, though it had been off or had failed too. And once the peers had forgotten the controller, the failed gateway wrote no warning at all.
- **Fix.** A pong says for how long its sender has been up. A peer counts only if it has run since before the failure, and a gateway with no such peer warns even if the controller's marks are written.
- **Cost.** If a gateway dies with the controller, and all its peers restart before it returns, history warns about those seconds though it has every command.
- **Test.** `CarriedCommand.IsWarnedOfIfTheLastGatewayFailsWithItsControllerJustAfterTheOthersHaveStoppedInOrder`.
