# A stand-in's new disk caught up before its copies had been made again

**Found by** a developer, a model, by reading.

**Showed:** only in a test. With six gateways, rows of a long partition were on GW-0 and GW-3. GW-3 got a new disk and was caught up at once, while GW-0 had the only copy. Had GW-0 stopped then, history would have been called whole.
**Cause:** a stand-in is not offered its copies again, and nothing tied its doubt to their home having them.
**Fix:** an offer says how far back others are still fetching from its sender. It ends no doubt that reaches that time.
**Cost:** with four or more gateways, catching up may take a few seconds longer, or as long as another gateway's refill.
**Test:** `Standing.AStandInsNewDiskIsInDoubtUntilTheHomeOfItsCopiesHasThem`.
