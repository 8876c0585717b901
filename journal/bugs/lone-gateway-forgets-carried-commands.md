# A gateway that was alone forgot a command that a valve had obeyed

Found by a tester, a model, on real processes.

**How it showed.** Two gateways of three were killed together with a valve, and the controller 8 s later. In 4 of 6 runs history lacked the valve's last obeyed command.

**Cause.** The survivor forgot its copy after D + 3 s, because it still heard the controller. But that command's row waited in the controller, behind a batch that a lone gateway never answers.

**Fix.** A gateway forgets a command only once the controller [has said that its row is written](../carried-commands.md#the-controllers-word), and otherwise stores it. That also covers a controller that is deaf, or has a backlog. And rows of commands no longer wait for earlier batches, so the lone gateway gets them with their outcomes.

**Test.** `ObeyedCommands.*` moves the crash across a command's way in steps of 2 ms. Before the fix, 4 of 100 moments lost the row, and all that were asked warned needlessly. `CarriedCommand.IsStoredIfItsControllerLivesButNeverWritesItsRow` and `IsKeptByALoneGatewayThatLacksTheBatchWithItsRow` cover the gateway's part.
