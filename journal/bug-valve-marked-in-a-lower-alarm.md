# A valve is marked in an alarm of the lowest priority

Open. Found by `cases.test_cases`, whose `priority-inversion` failed on one seed after changes to the mesh.
The valve misses a few commands and is marked for 5 to 15 s, so its share is 0.87 to 0.96 where the test asks for 0.99. The audit finds no broken promise.

**How often.** On 4 of 200 seeds at 934408a, and on none of 160 at 13f6a55. The valve also misses more commands (0.27 a run on 92 seeds, against 0.03 on 60), so it is probably a regression.
The test runs 20 seeds, so a change that draws them anew turns it red about one time in three.

**Cause, in part.** Since [K12a](bug-K12a-held-frames.md), a command loses at each hop what its sender's idea of the receiver's clock lags by. The case is sensitive to that: with no beacons for lags under 12 ms, 6 of 22 seeds fail.
In seed 32, N1's lag behind N2 grew for over 30 s, to 6 ms at the mark. Beacons did not correct it, and `ClockCorrections` sends ever fewer to a sender that does not hear. Why N1 heard none is not traced.
In seeds 87 and 95 that hop lagged by only 2 ms, and in 190 by less. Commands ran out of time there while six to eight sensors in alarm used the relays. That is not traced further.

**Tried, and not kept.**

| variant | seeds that fail | share of all flows |
|---|---|---|
| none | 4 of 200 | 0.30 |
| no back-off of beacons for commands | 2 of 200, seed 32 among them | 0.30 |
| readings of priority 3 get 30% of a relay, not 38%, for 5 s after a command comes with under 30 ms left | 0 of 92 | 0.24 |
| both | 3 of 200 | 0.23 |

None of these differs from the first by more than chance. The ration and the level's ceiling were suspected, but seem to play no part: 22 seeds give the same means with the one off as with the other.

**Test.** `ClockCorrections.KnownIssueAHopThatCostsCommandsATenthOfTheirTimeGetsABeaconEveryFewSeconds` is an expected failure. It shows only the back-off.
The mark itself is too rare for a quick test: run `punctual sim` on the case with seeds 1 to 200.
