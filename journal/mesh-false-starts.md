# Devices that get power after the gateways

**The problem.** [The check from outside](check-planned-mesh.md) started the gateways and then the devices, as the manual says. Paths came out up to twice as long, and stayed so.
The pilot's survey takes 2.5 s from the gateways' start. In the simulator everything had always started at 0.

**Causes.** A neighbour's rounds before its first beacon counted as lost beacons, so every link of a late device looked lossy. One that came at the survey's very end reported its two links as a whole survey.
Those that came later still all probed their neighbours at once.

**Chosen.**
- Rounds count from a neighbour's first beacon. The filter for flukes and the penalty on few samples already allow for luck.
- A device that has missed half of the survey only asks, like any late one.
- If over a fifth of the devices heard are late, and no device runs a plan yet, the first gateway waits until arrivals stop for 1.5 s, and ends the epoch. The next begins with a survey. It does so twice at most, since the far end of a very deep plant is always late.

The pilot, on four seeds: the flows' mean hops, and when 95% of them were first admitted.

| devices start at | before | only the new epoch | all three |
|---|---|---|---|
| 0 | 1.5 to 1.6, 11 to 13 s | 1.5 to 1.7 | 1.5 to 1.6, 13 s |
| 0.5 to 1.5 s | 1.8 to 2.2, 13 s | 1.8 to 2.1 | 1.5 to 1.8, 14 to 17 s |
| 1.5 to 2 s | 2.5 to 2.9, 13 to 14 s | 2.0 to 2.2 | 1.5 to 1.6, 15 to 16 s |
| 2 to 3 s | 2.3 to 2.8, 17 to 35 s | 2.2 to 2.5 | 1.5 to 1.6, 15 to 19 s |
| 5 to 6 s | 1.6 to 1.8, 22 to 27 s | 2.4 to 2.6 | 1.5 to 1.6, 21 to 23 s |
| 0 to 10 s | 1.7 to 2.0, 23 to 25 s | 2.3 to 2.4 | 1.5, 23 s |
| 0 to 40 s | 1.7 to 1.9, 50 to 54 s | 1.7 to 2.1 | 1.6 to 1.8, 47 to 54 s |

A new epoch alone is worse than none for late devices, since they take about a second to change over and so are late again.

**Wrong at first.** Devices went on with the last epoch's probes in the new survey, and 5 to 6 s then took 43 s.

**Not built.** Gateways that wait for the first device's call would not help a start that is spread over seconds.
