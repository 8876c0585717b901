# A call for a renamed gateway's old name cut the good link to it

**Found by** the links' tester, a model, in [the fix of who dials](restored-gateway-does-not-link.md).

**Showed:** a gateway was renamed at the same address, and a peer restored from before. Their link fell ten times a second, for good, with clean metrics. With the third off, most readings were lost.
**Cause:** the restored one kept dialling the old name, and checked who had answered only after the handshake. By then the other had accepted the link, and closed the working one in its favour.
**Fix:** a caller checks the name within the handshake, before it shows its own certificate. So a call that reaches the wrong gateway, for whatever reason, is never a link there.
**Cost:** none. The old name is still dialled in vain until the restored gateway's files are copied again.
**Test:** `PairedWires.KeepTheirLinkThroughCallsForAnOldName`.
