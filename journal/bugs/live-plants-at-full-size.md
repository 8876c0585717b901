# Large live plants do worse than simulated ones

A tester, a model, found this on real processes of 0.4.0. It **is open**, and no fix was tried. What the same tester found of restarts [is fixed](restart-costs-loops.md).

| fault | cause, partly traced |
|---|---|
| `marrowind-1000`, started in parts, admits 0 to 12 of 994 flows in 80 s. Under `run` it admits 990 in 35 s | The air serves every TLS link on its model's thread. `Courier::list_deliveries` walks every waiting device's way again at each turn, on the loop that serves the radios |

**Test.** None. Computing takes no time in the simulator, so it shows only against the wall clock, and needs 12 to 20 idle cores.
The courier's work could be counted, but it has no counter yet.
