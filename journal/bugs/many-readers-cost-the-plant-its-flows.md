# Many readers cost a large plant its flows (partly open)

**Found** by a model that started 40 `watch --notices` in Marrowind's alarm. The share fell from 0.99 to 0.01, and valves failed safe.

**Cause.** Each batch of readings was written to each client at once, on the loop that serves the radios, and every reader swept the first gateway's links. In that run the readers also took the simulated air's cores.

**Fix.** Clients share writes, a turn makes only four of them, and readers spread over the gateways. [The measurements](../cost-of-a-client.md) show what that gained, and that 50 readers still cost share.

**Tests.** `ManyClients` counts the writes.
