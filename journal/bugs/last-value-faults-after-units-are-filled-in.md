# A last value became a fault when its blank units were filled in

**Found by** the author of the fix to blank units, by reading.

**Showed:** the bridges gave a fault until the flow's next message.
**Cause:** gateways and valves knew that filling in a blank keeps the meaning, but `unpack` compared the digests themselves.
**Fix:** `PayloadFormat::reads` answers that for every reader.
**Cost:** None.
**Test:** `Revisions.ALastValueOutlasts*`.
