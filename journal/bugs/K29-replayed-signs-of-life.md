# A dead device's messages could be replayed as signs of life

**Found by** a model that reviewed the link layer.

**Showed:** a heartbeat with a new age passed an hour later. So did readings and receipts.
**Cause:** no seal covered a time, and the controller renewed a lease before it looked at the serial.
**Fix:** a proof's seal covers its epoch and step of time. A gateway drops a reading or receipt that claims to be younger than the arrival of the same or a higher serial. [The design](../attacks-on-the-air.md) has what is left. That rule was first put in the controller, where it would cover all gateways. But there a proof that a gateway has made of a late reading differs from a heartbeat only by a missing verdict, and 70 tests failed. It needs a flag on the wire.
**Cost:** the first byte of a proof, with its kind and verdict, is in clear.
**Test:** `RecordedHeartbeat.*` and `RecordedReading.*`, whose last test shows what is left.
