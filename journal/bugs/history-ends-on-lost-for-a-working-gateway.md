# History ended on `lost` for a gateway that worked

Found by a tester, a model, on real processes.

**How it showed.** A primary lost its wire to one gateway and died. The standby had heard that gateway throughout, and wrote nothing.

**Cause.** A controller compared its view of the gateways with history only at its start.

**Fix.** Gateways tell controllers of each change in history's last states. When another keeper has gone, a keeper writes the states in which it differs.

**Cost.** One small message to each controller for each change of a gateway's state.

**Test.** `SilentController.ThatAloneHadLostAGatewayDoesNotLeaveItLostInHistory`.
