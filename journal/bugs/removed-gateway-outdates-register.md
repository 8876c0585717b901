# After a gateway's removal and another's restart, Modbus could start with an earlier value

- **Suspected by** a tester of [the gateways' memory](../modbus-maps.md#what-gateways-remember), a model. It follows from the code, but was not shown on the real programs, and was never released.
- **Cause.** Only listed gateways were counted among those that might have had a later value.
- **Fix.** Once a gateway has left, the others vouch only for later arrivals, so history decides for earlier ones.
- **Cost.** Those take a search.
- **Test.** `ArrivalMemory.VouchesForNothingFromBeforeAGatewayLeft`.
