# K12a: a message is handed over late when its frames are held up on the air

**Closed.** The mesh of this page [has been deleted](../deleting-the-old-mesh.md), and its successor [has its own rule](../mesh-deadlines-across-a-hop.md). A pause just before the callback is [a limit of the fault model](../../docs/promises.md#the-fault-model). The rest of this page is from before that.

Found by a story, and measured by a model that reviewed the code. With each frame held for 9 ms on each of eight hops, a reading with D = 80 ms was handed over at 145 ms.

**Cause.** A frame carried its sender's nearest guess of the receiver's clock. One stamp can't tell a delay from an error in that guess, so the first 12 ms of lateness were free at every hop.

**Fix.** A frame carries the least that the receiver's clock can read: the last hello's uptime, plus the time since, less twice `clock_ppm` of that time. Its messages age by all that this is behind.

- The stamp counts from the instant at which that clock last stepped, so its steps of 4 ms cost nothing. A hello's stamp counts from the millisecond that it states, for the same reason.
- A message still ages by the stamp at least. So a sender whose idea is ahead, as on a host with a clock of its own, gains nothing unless the frame is held too.
- `ClockCorrections` sends a beacon at a lag of 2 ms if the frame has a promised message with under 250 ms left, and otherwise at 12 ms. It goes on the channel that the frame names. A sender outside the table used to cost a whole sweep.
- A reading's `uncertainty` is its whole age, since the gateway can't know what the hops charged. A gateway's saved place holds when each hello came, and is version 5. The air's layout is as it was.

**The first attempt** made `failover.crash-in-alarm` fail 6 of 6 batches. The guess was a bound that had gone stale on an idle way out. That was wrong: in the seconds after a death, 4% of frames lagged by over 3 ms, and the median was 1 ms, as before it.
Switching parts off showed three causes. These are the flows that were not back in 5 s, on 40 or 60 seeds. One lost cell moves a figure by a point.

| variant | late |
|---|---|
| no fix | 1.9% |
| the bound, with neither charge nor beacons | 1.5% |
| beacons at 3 ms for any frame, and no charge | 2.7% |
| the charge, and no beacons | 3.7% |
| both | 4.9% |
| exact hellos, which take 0.5 ms off every hop; beacons at 3 ms, for messages only, and not just after a death | 3.1% |
| exact hellos; beacons at 2 ms, at most one a second | 1.4% to 2.5% |
| that, at 1 ms | 2.5% |
| at 2 ms, and the controller waits for an overtaken reading by the whole `uncertainty` | 3.1% |
| at 2 ms, and the controller dates every reading by the whole `uncertainty` | 6.2% |

So the ordinary lag of the hops in use mattered, with the beacons that fought it, and most of all the controller's use of a wider `uncertainty`. It now keeps its old estimate for readings on time, and takes the whole for one that looks late.

Putting the clock in acknowledgements was not built. They are loaded beforehand, so their clock is as old as the loading, and the longest has no bit to spare.

**Cost.** A hop in use takes 0.7 ms more of a deadline, on average. The first frames over an idle one can lose 0.16 ms for each second since its last beacon, at 40 ppm. That [cost slow flows dearly](slow-flows-dropped-for-clock-doubt.md).
In `herd`, 6.6% of the dead gateway's flows are not back in 5 s (100 seeds), against 4.4% (250 seeds). Its ways out have up to eight hops, and beacons often fail on their weak links.

| `marrowind-1000`'s `alarm`, seeds 1 and 2: promised share (valves') | 8 radios | 2 radios |
|---|---|---|
| before | 0.9986 (0.9999), 0.9961 (0.9994) | 0.9986 (1.0000), 0.9966 (0.9999) |
| after | 0.9991 (0.9999), 0.9980 (0.9990) | 0.9978 (0.9999), 0.9957 (0.9988) |

On the regression test's 860 devices, the share went from 0.992 (seven seeds) to 0.980 (four), and control's share of the air from 0.103 to 0.106. Other changes to the mesh came between those runs.
That test allows 0.11, and its seed gave 0.1125. After that red run, small lags stopped bringing beacons for spare messages, and ever fewer for a sender that does not hear them. It now gives 0.1087, which is partly the draw.
The figures for `herd` and Marrowind are from before that change.

`failover.crash-in-alarm` was red when this was merged, as on its parent. Its seed 2 loses half a cell for 5 s, with hops that lag by a few ms, and has a like outage with the charge and the beacons switched off.

**Left.** A host that does not share its radio's clock dates a hello too early, by about that link's round trip. A held frame can gain that much at each such hop. Closing it needs the latest that a reception can have been, which the radio protocol does not give.

**Tests that changed.** The chain's test asked that `contention` fail over 8% of its tries on one seed, to show that the load is hard. On twelve seeds it fails 7% to 19% before this change and 6% to 28% after, with a mean of 14% both times.
The test now asks that of the median of five.
 `CutOff.TheNextReadingIsDelivered` checks that serials survive a whole field of losses, with D = 9 ms. After its longest cut of 164 s, clocks of 40 ppm may be 13 ms apart,
so the reading that it demanded can't be told from a late one. Its clocks now keep time, and its checks are the same. Its sibling, with D = 100 ms, still has drift.

**Tests.** `HeldFrames.OnEachOfEightHopsMakeNoReadingLate` and its twin for commands, and `Guard.AJammedFrameThatIsSentAgainGainsNothingHoweverTheClocksHaveDrifted`.
`Guard.KnownIssueAJammedFrame*` shows what is left. So does `Pauses.KnownIssueOneJustBeforeTheCallbackMakesAReadingLate`: a pause after any earlier look at the clock is caught, and no code can catch one after the last.
