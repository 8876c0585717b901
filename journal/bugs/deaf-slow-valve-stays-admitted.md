# A slow valve that heard nothing stayed admitted, and was admitted again

- **Found by** a tester, a model, on the real programs.
- **How it showed.** Valves at 10 to 60 s received nothing, but were still heard. They were marked after 10 s, and admitted again while deaf, for up to 30 s.
- **Cause.** Their heartbeats renewed the lease. A warning counted only beside a miss, and an idle valve has none.
- **First fix.** For a valve slower than 2 s, its own warning counts as a miss, unless a command has been on time since the warnings began.
- **What that left.** The valve learns that it is deaf from one heartbeat's tries, and says so in a later one. In four simulated runs the marks came 1.5 to 2.7 s after the fault, and none was withdrawn while it lasted. To be within 2 s it would have to report as soon as it knows.
- **Its cost.** Such a valve on a poor link is marked even if its next command would have got through. The deaf valves were back 6 to 42 s after the fault, where they took 5 to 21 s in two runs before.
- **Fix.** That rule has given way to [a lease on the way down](../downlink-lease.md).
- **Tests.** `cases.test_deaf_valve`.
