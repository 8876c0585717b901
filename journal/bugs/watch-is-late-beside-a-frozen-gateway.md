# Beside a frozen gateway, `watch` needed 2.8 s to show all states

Found by the connectors' tester, a model.

**Cause.** `connect` waits 1 s for the other gateways, and the states that came meanwhile were dropped, as no flow was open.

**Fix.** The mirror keeps them, and tells each at the first beat after its flow is opened. The wait stays, since `history` needs it.

**Test.** `Observers.WhatWasStatedBefore*`.
