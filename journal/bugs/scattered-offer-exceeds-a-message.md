# A repair offer could exceed a message's 16 MiB

**Found by** a model, by reading. Shown on the gateways' logic, and not on live processes.

**Showed:** a fourth gateway that held 1.8 million scattered batches made an offer that no link takes. That is about 1.5% of the batches in a full store, if its neighbours' disks are often slow.
**Cause:** an offer listed every run of numbers.
**Fix:** above 20,000 gaps, an offer fills the narrowest and says so. A receiver that asks for batches which the sender lacks is told that, and stops waiting for them. Requests are cut to their newest runs.
**Cost:** none below that size.
**Tests:** `ScatteredBatches.*`.
