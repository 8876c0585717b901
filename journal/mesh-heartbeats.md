# Fewer and shorter heartbeats, and a rank for each

**The problem.** In crowded halls, a few relays beside the gateways shed flows while proofs took 30 to 40% of their bits.
An oracle that carried proofs without air gained 9.8 points there. Every proof also had the first rank, so
[refused sensors could shed priority 0](bugs/heartbeats-of-refused-flows-mark-priority-0.md).

## What changed

| change | why it is right |
|---|---|
| A budget that no heartbeat can save gets the usual ones | At q = 0.998 and 50 ms, a controller allows a calm flow 94 ms of silence. Its ten heartbeats a second could never admit it |
| A budget that outlasts a lease gets the usual ones | At q = 0.97 and 50 ms, a third of the budget was 0.98 s. But three quarters of it, the least with which it is admitted, cover the whole lease |
| A sibling is named only if it can't wait for the next heartbeat | It was named in every one |
| A heartbeat that no lease needs is *extra*, and has its flow's rank | Relays then shed the flow that causes the load |
| The plan counts each device's heartbeats and siblings | It counted one bare heartbeat, and none for a device that also had a fast flow |
| On the last hop, a relay *clips* the serial of a merged proof or vital reading to 4 bits | The tag covers the whole serial, and the gateway has one guess, as before. The relay needs no key |
| Siblings and reports are packed in bits | A sibling takes 20 or 28, for 24 or 40 |
