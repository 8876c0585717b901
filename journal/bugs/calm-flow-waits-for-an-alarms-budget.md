# A calm sensor on a mended path waited for the budget of an alarm

- **Found by** the case `late-gateway`, whose seed 13 failed after a change to the mesh.
- **Showed as** a share of 0.986 to 0.992 on 5 seeds of 60. A sensor at 250 ms had really missed 3% or more on a long way round, and had 15 to 41 of 100 misses left when its gateway came. It then missed nothing, and stayed out for minutes.
- **Cause.** A return needed the budget for 2 s at `min_period_ms`, which is 42. An outage at the flow's own pace costs 10.
- **Fix.** If a gateway has come or the plant has changed during the mark, the present pace counts. Unless [the controller stalls](pardoned-sensor-overdraws-in-a-stall.md), `window` does not rest on this reserve: the flow is still marked before its fastest rate could overdraw what is left, and its trial fails if news is too slow for that.
- **Result.** None of seeds 1 to 60 is under 0.995. The mesh had changed again by then, so these are other draws than the five.
- **Not taken.** The present pace at all times. A bad path would then spend its budget down to the lower reserve, and wait as long below that.
- **Cost.** If such a flow's alarm meets an outage before its old misses have aged, it is marked sooner than 2 s.
- **Undone,** with its two tests, since it [let a short stall overdraw the window](pardoned-sensor-overdraws-in-a-stall.md). The case `late-gateway` keeps its limit.
