# The page blamed a sound sensor for a lost gateway's flows

**Found by** a tester, a model, in Chromium at 0.3.0.

**Showed:** "Device silent: TT-1049, 15 flows", of which status.csv blamed GW-1 for 12.
**Cause:** silent relays took their flows before lost gateways did.
**Fix:** gateways take theirs first.
**Cost:** None.
**Test:** `Alarms.ALostGatewayKeepsTheFlowsThatBlameItThoughTheirRelayIsSilent`.
