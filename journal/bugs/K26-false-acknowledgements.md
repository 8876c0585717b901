# A sender took another's acknowledgement, or a forged one

**Found by** a model that traced a simulated loss.

**Showed:** 1 of 101,142 acknowledged frames had reached nobody. With forged acknowledgements, a short fade lost all its readings.
**Cause:** a bare acknowledgement has only a sequence number, and the sender let its messages go.
**Fix:** a receiver names gaps in its tagged acknowledgements, and the sender repeats those of its last 16 messages that still have time. [The design](../attacks-on-the-air.md) says why others are still lost. So is a message that only a retry carried, if an earlier try had arrived.
**Cost:** 4 bytes in a few acknowledgements after each gap, and 2 KiB at a device.
**Test:** `ShortFade.CostsNoReadingIfBare*` and `AnothersAcknowledgement.*`.
