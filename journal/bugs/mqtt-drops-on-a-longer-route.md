# The MQTT bridge kept dropping on a route that had become 250 ms longer

**Found by** the bridge's own tests.

**Showed:** round trips on both sides of the limit dropped messages for good (K70).
**Cause:** the route was measured afresh only after 2 s in which every probe was late, since a backlog that dropping keeps short looks the same.
**Fix:** a stall now lasts until the broker has answered a probe from within it. The next probe has no backlog before it, and so measures the route. The timer is gone.
**Cost:** a stall lasts up to one more round trip and 50 ms.
**Test:** `Probes.*`, which now play a broker with a queue in place of fixed round trips.
