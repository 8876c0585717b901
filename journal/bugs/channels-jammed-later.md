# Devices that returned to a jammed band stayed on its channels

**Found** in simulated runs of 0.3.0. Eleven channels were jammed while the far devices were off. From 80 to 200 s after their return, valves had under 0.99 on 7 seeds of 24, and 0.53 at worst.

**Cause.** A patch keeps a device's windows and their channels, and only a whole plan leaves them. Whole plans come ever more rarely while repairs keep being needed, and the next was up to 160 s away.

**Fix.** A small region that is jammed waits for its whole plan for 48 s at most. **It is only partly fixed:** 2 seeds of 24 still fall short, at 0.98 and 0.90. Beacons and parcels that contend still use every channel.

**Cost.** Noise that keeps changing causes more plans.

**Test.** `JammedBand.test_known_issue_the_valves_are_back_within_80_seconds`, whose floor 0.3.0 misses.
