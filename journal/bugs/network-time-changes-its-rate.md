# Devices kept an old rate of network time for a minute

**Found** by the swarm, in seeds 3100526 and 3100194. After overlapping restarts of gateways, links all over the plant broke for 20 s or more, and patches followed for a minute.

**Cause.** A gateway became the source of time before it had measured the last source's rate, so the rate jumped, by 29 ppm in the first seed. A device took a new rate only if that was about as sure as its own, and a restarted gateway's crystal takes half a minute to measure so well. Meanwhile devices fell 100 to 300 µs behind between two beacons.

**Fix.** If two rates differ by more than both their doubts, that of the node nearer to a gateway counts. Believing only the parent was tried first: a device that had lost its parent kept the old rate for 50 s. In the first seed, the last correction over 60 µs now comes 20 to 30 s after the jump, and not 60.

**Cost.** None known. The jump itself remains, and breaks links until two beacons have come.

**Test.** `ADevice.FollowsAChangeOfRateThatItsParentsDoubtDoesNotExplain`.
