# Large live plants do worse than simulated ones

A tester, a model, found these on real processes of 0.4.0. They **are open**, and no fix was tried.

| fault | cause, partly traced |
|---|---|
| `marrowind-1000`, started in parts, admits 0 to 12 of 994 flows in 80 s. Under `run` it admits 990 in 35 s | The air serves every TLS link on its model's thread. `Courier::list_deliveries` walks every waiting device's way again at each turn, on the loop that serves the radios |
| `punctual restart` in Marrowind's alarm marks all 180 valves | `Coordinator::save` and `resume` encode and learn everything again while nobody serves the radios. The next gateway restarts before the last has recovered |
| On the pilot, `restart` of gateways that run by themselves marks valves in 7 rounds of 10, and sometimes trips them | The deputy lets the radios go before the new program has its link to the air and a fitted clock |

**Test.** None. Computing takes no time in the simulator, so each shows only against the wall clock, and the first two need 12 to 20 idle cores.
The courier's work could be counted, but it has no counter yet.
