# After its own pause, a controller blamed the gateways' power

- **Found by** the clients' tester, a model.
- **How it showed.** A Modbus server that was paused for 2.5 s marked its flows with "check the gateways' power", while every gateway read `working`.
- **Cause.** The reason did not tell the controller's own stall from the gateways' silence.
- **Fix.** The cause stays `no_gateway`, and the reason names the controller and the length of its pause. If the gateways are still silent 2 s later, the mark is stated again and blames them.
- **Cost.** None.
- **Tests.** `WiredFaults.AMarkAfterTheControllersOwnPause*` and `GatewaysThatWentDuringAPause*`.
