# `punctual restart` spent a valve's budget

- **Found by** the tester of clients' records, a model.
- **Showed as** a budget that fell from 20 to 0 at a restart of the gateways, with no miss.
- **Cause.** That a controller had stopped was known only while gateways listed it, in their memory.
- **Fix.** A stop that was seen is written into the account, and saved. If the gateways restart before any successor has run, the one controller before is still charged its whole escrow, once.
- **Test.** `Budgets.AStopThatWasSeenStaysSettledWhenTheGatewaysForgetIt`.
