# K12a: a message is handed over late when its frames are held up on the air (open)

Found by a story, and measured by a model that reviewed the code. With each frame held for 9 ms on each of eight hops, a reading with D = 80 ms was handed over at 145 ms.

**Cause.** A frame carries its sender's nearest guess of the receiver's clock. One stamp can't tell a delay from an error in that guess, so the first 12 ms of lateness are free at every hop.

**Tried.** A frame carries the least that the receiver's clock can read: the last hello's uptime, plus the time since, less twice `clock_ppm` of that time. Times left count from that reading, so its 4 ms steps cost nothing, and all lateness is charged.
A lag of over 3 ms brings a beacon. A reading's `uncertainty` becomes its whole age, and a gateway's saved place holds when each hello came.

That closes the hole: the story passed, and so did a test that a held frame gains nothing at any drift. It was not kept, for two reasons.

- **Failover got worse.** `failover.crash-in-alarm` failed 6 of 6 batches of five seeds (77% to 95% back in 5 s), against 1 of 6 without it. With the old `uncertainty`, and the narrower check of K7, it failed 3 of 6.
  The likely cause, not traced: nobody corrects the clock of a neighbour that is not in use, so just after a death every new hop loses 5 ms or more and calls for beacons.
- **Short deadlines suffer.** Two `CutOff` stories failed. After 164 s without a hello the clocks may be 13 ms apart, so a reading with D = 9 ms can't be shown to be on time. No sound fix can pass those without a fresher word of the clock.

On `marrowind-1000`'s `alarm`, seeds 1 and 2, it cost little. These are with the wider check of [K7](bug-K7-deaf-sensor.md):

| promised share (valves') | 8 radios | 2 radios |
|---|---|---|
| without | 0.9997 (0.9998), 0.9971 (0.9988) | 0.9936 (0.9998), 0.9962 (0.9998) |
| with | 0.9990 (0.9998), 0.9958 (0.9994) | 0.9980 (0.9998), 0.9963 (0.9895) |

**Left to try.** Put the receiver's clock in its acknowledgements, so that each hop in use has a fresh bound with no beacon, and keep fresh that of the way out.

**Test.** `HeldFrames.KnownIssueOnEachOfEightHopsMakeAReadingLate` shows it, and is expected to fail.
