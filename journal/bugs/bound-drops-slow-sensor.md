# Forwarding by bounds dropped nearly every reading of a slow sensor

Found by the mesh tester, a model, on live processes. It came with [forwarding by bounds](forwards-without-a-fitting-bound.md) (db64f98).

**How it showed.** A quiet line, with no fault. A 1 Hz sensor four hops out has D = 100 ms and q = 0.9. Its relays also carry a patient sensor, 64 bytes every 100 ms,
and one of them is a valve that is commanded every 50 ms. On four live plants 1, 4, 2 and 3 readings of 46 arrived, and the flow was never admitted. Under f5a17a5, 33 to 40 arrived.
The flow is marked, so no window is overdrawn, but its reason blames interference or overload.

**Cause.** The source drops each reading as `no_bound_fits` with all 100 ms left, since its neighbours' bounds are 114 ms and 127 to 151 ms. Those come from the delay that a neighbour tells,
which includes waits for appointments that a hurried reading would leave. The second bound, for contending, counts only at a neighbour that is under 30% used, and the patient flow
holds the parent at 32%. So no hurried reading goes, and nothing can show the bound to be wrong.

A trace showed more. The valve holds readings back for its commands, and tells a mean of 80 to 115 ms for two hops, which hurried readings cross in about half that. The second bound is tied to that mean,
so it is too long as well. Relays drop what the source lets go, and a quiet descendant's second bound draws readings backwards. Sensors with a period of 100 or 250 ms are locked out too: 0.05 and 0.06 on time.

**Fix.** `Lockouts` notes each flow whose readings come with too little time for the node's own mean hop and any nearer neighbour's bound. After three running, over at least 2 s, that flow's bound is
at most that of contending over the neighbour's hops, as a command's is once an offer has lapsed. It ends after a minute without such a reading. Other flows, and a gateway's bound, are as they were. The three numbers are first guesses, and no others were tried.

| simulated, 8 seeds | on time | promised and on time |
|---|---|---|
| before | 0.02 | 0.00 |
| f5a17a5 | 0.91 | 0.80 |
| after three misfits running, a slow flow has the second bound at any neighbour | 0.19 | 0.02 |
| the bound by hops, and only nearer neighbours count, at the source alone | 0.21 | 0.03 |
| the same at every node | 0.70 | 0.32 |
| and the node's own hop counts, since the valve drops readings that fitted when they came (kept) | 0.94 | 0.81 |

On 20 seeds it is 0.96 on time, from 0.88 to 1, against 0.05 before and 0.90 under f5a17a5. On the four live plants 43, 41, 39 and 44 of 46 arrived, and the flow was admitted 0.94 to 1 of the time.
With periods of 100 and 250 ms it is 0.97 and 0.96. With D = 70 ms it is 0.67, against 0 and 0.23.

Letting only spare readings go was not built. They would get the flow admitted, and its promised readings would then all be dropped by the same bound, at the cost of its budget.

## Cost

- **The rule is weaker.** A node can't tell this from a jam that lasts 2 s, so a flow in one is judged by hops too, promised or not. It then uses air until it is marked or shed.
- A flow still loses its first two readings or 2 s, at each node that locks it out.
- Marrowind's `alarm`, seed 1: the promised share went from 0.9921 to 0.9891, and the loops held from 37 to 36. Priority 0 had 0.9994 and 0.9996. One seed can't tell that from a new draw.
- Swarm seeds 7,001 to 7,200: one failed, as `stuck` (7,080, a flow with its budget spent, not traced), and no safety rule.
- The rule fires in many overloads, so their runs were drawn anew. No ordinary test changed, but four expected failures needed new seeds:

| test | seed | seeds that show its bug, before and after |
|---|---|---|
| `ValveInALowerAlarm` | 234 to 1,204 | 3 of 1,058 by its journal, and 1 of 1,400 |
| `DeadValves` | 10 to 22 | 5 and 3 of 60 |
| `CrashOfALoadedRelay` | 2 to 55 | 15 and 9 of 400 |
| `GatewayThatWasOff` | 1 to 6 | not counted, and 2 of 6 |

**Tests.** `SlowSensorBehindBusyRelays` in `tests/cases/test_slow_sensor.py`, which failed without the fix, and `LockedOut.*`.
