# After a start on a large plant, most slow flows had no value in Modbus

- **Found by** the server's own measurements. It is K68.
- **Showed as** over 2,000 of 3,000 slow flows that were still `none` after 10 s.
- **Cause.** History was searched flow by flow, at a quarter of the gateways' time.
- **Fix.** Each gateway [tells every flow's last value](../modbus-maps.md#what-gateways-remember) in one message, from memory.
- **Cost.** A gateway keeps one payload for each flow that it hears or stores, and reads the rows of its peers' batches.
- **Still open.** A value from before two gateways' restarts, or a removal, is still searched for slowly. One pass over the disk for all flows would mend that, and was not tried.
- **Tests.** `LargeStart.GivesThousandsOfSlowFlowsTheirValuesAtOnce`, which was an expected failure, and `Start.Takes*`. Expected to fail: `LargeStart.KnownIssue*`.
