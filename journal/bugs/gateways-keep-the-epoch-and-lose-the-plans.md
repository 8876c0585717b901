# Gateways kept the epoch, lost the plans, and stranded every device

**Found** by the swarm, in seed 3200080. Three gateways restarted within two seconds. A minute later six flows still carried nothing, although their devices' pleas arrived.

**Cause.** Two gateways took network time from the third, which died before it had told them what it knew. A parcel for a device is sealed with that device's challenge, which only surveys and asks carried. A device that has a plan sends neither, so it could open neither its new part nor the answer to its plea.

**Fix.** News carries the challenge too, and a device whose plan leads nowhere sends news. Beginning a new epoch would have mended only the case in which no plan at all is known.

**Cost.** Four bytes on each report of news.

**Test.** `LastGateway.DiesAfterItHasGivenItsPeersTheTimeButNotThePlans`. Without the fix it fails for every death from 10 to 130 ms after the peers' start.
