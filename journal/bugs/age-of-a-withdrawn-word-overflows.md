# The age of a neighbour's withdrawn word overflowed

**Found by** the fuzzer of neighbours, under the sanitizers.

**Cause:** a word that is no longer believed has the earliest possible time, and the contention router subtracted that from the present.
**Fix:** such a word tells of no waste ahead.
**Test:** `Fuzz.NeighboursThatSayAnythingBringNoDeviceOrGatewayDown`, with the sanitizers.
