# Devices that returned to a jammed band stayed on its channels

**Found** in simulated runs of 0.3.0. Eleven channels were jammed while the far devices were off. From 80 to 200 s after their return, valves had under 0.99 on 7 seeds of 24, and 0.53 at worst.

**Cause.** A patch keeps a device's windows and their channels, and only a whole plan leaves them. Whole plans come ever more rarely while repairs keep being needed, and the next was up to 160 s away.

**Fix.** A small region that is jammed waits for its whole plan for 48 s at most.

**Cost.** Noise that keeps changing causes more plans.

**Test.** `ChangingLinks.test_devices_that_return_leave_the_channels_that_were_jammed_meanwhile`.
