# After one `propose`, a running controller missed the plant's next change

Found by the library's tester, a model.

**How it showed.** The plant had <100 ms, 0.99>, and the controller kept <500 ms, 0.9> and said `admitted`. `apply` refused to work at all.

**Cause.** The state folder knew nothing of the proposal and reused its version. Gateways preferred their files, and controllers ignored a version that they had had.

**Fix.** `apply` and `provision` catch up. A gateway gives new lists from its folder a higher version than the one in force. A controller takes lists of any version
once no gateway that answers has had its own for 2 s. Following at once was rejected: a gateway that has just started may be behind for a moment.

**Test.** `Lists.OtherListsUnderTheVersionInForceGetAHigherOne`, `RestoredPlant.ItsOtherListsAreTaken*`, `RestoredPlant.GatewaysThatAreBehind*`.
