# An export called receipted commands `unknown` after a gateway's restart

Found by a tester, a model, on real processes.

**How it showed.** A killed controller's last 5 to 16 commands were `unknown` in an export, and `confirmed` in a query.

**Cause.** Their receipts' batches were put aside, so the window had only the gateway's row of each command.

**Fix.** As in [export-out-of-order-after-a-gateway-restart](export-out-of-order-after-a-gateway-restart.md).

**Cost.** None.

**Test.** `ScannedHistory.CallsADeadControllersReceiptedCommandsConfirmedThoughTheGatewaysHadJustStarted`.
