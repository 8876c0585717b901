# Moves of appointments got stuck in a loaded chain

**Closed.** This was a fault of the mesh that [has been deleted](../deleting-the-old-mesh.md). The rest of this page is from before that.

Found by `backbone.test_chain` (0.9772 after the crash of R3b, against 0.99), and traced by a model from each relay's bookings.

**Cause.** After a crash, the relays that are left have five of their six slots taken. One then moved a heavy child, only to shorten a wait.

1. The move took its one free slot, so no newcomer could reach it. The child had to move its own child first, and so on down.
2. Where one of those had nowhere to go, nothing happened for 2.4 s. Then the appointments along the chain were all dropped, with no word to their children.
3. The place that had been kept for the move stayed booked for 6.3 s, so the child's new request was refused.

**Fix.** A child with several appointments is not moved merely to shorten a wait. One in the way that has nowhere to go is recalled after eight cycles. A place whose appointment has lapsed is freed within 24 cycles.

**Rates.** Crashes of each of the chain's eight relays, on seeds 41 to 100, which makes 480:

| | under 0.99 | under 0.998 | worst |
|---|---|---|---|
| before | 13 | 43 | 0.54 |
| 2 and 3 mended | 11 | 42 | 0.85 |
| and no move that leaves no free slot | 15 | 37 | 0.94 |
| and no move of a child with several | 5 | 16 | 0.97 |
| no move to shorten a wait at all | 5 | 15 | 0.97 |
| **as committed,** with the [fix for stranded nodes](stranded-after-wifi.md) | 2 | 11 | 0.98 |

On seeds 1 to 30, f5a17a5 had 10 of 240 under 0.99, and the parent of this fix 6.

**Tried in vain.** No move for 3 s after a new booking gave 1 of 320 on the seeds that had been traced, and 16 of 480 on fresh ones: it only put the trouble off.
A node that changes parents drops its old appointments if it changes again, and those can block every slot that the new parent offers. Mending both changed no rate, so that was not kept, though the table's middle rows have it.

**Cost.** None was seen on `marrowind-1000`'s `alarm`, for the whole commit. With 8 radios, on nine seeds, the share went from 0.9967 to 0.9981, and the valves' from 0.9991 to 0.9989.
With 2, on three seeds, it went from 0.9963 to 0.9978. No `works` site was run.

**Left.** About one crash in 200 is still under 0.99, so the test's four fail on about one draw in 50. In those that were read before the fix, a flow was shed again and again, for twice as long each time.
`CrashOfALoadedRelay.test_known_issue*` in `tests/cases/test_known_seeds.py` pins one, with 0.978. For that relay, R4b, 9 seeds of 400 are under 0.99. To find another after a change to the mesh, write the plant of `tests/backbone/test_chain.py`, give `run.toml` that test's crash of each relay in turn and `score = [55, 85]`, and read `on_time_share` from `punctual sim . run.toml --json --seed N` for 60 seeds.

**Test.** `Booked.OneInTheWayThatHasNowhereToGoIsSoonRecalled`, `Booked.ThePlaceToWhichOneWasToMoveIsFreedSoonAfterThatHasLapsed`, `Booked.AChildWithSeveralIsNotMovedMerelyToShortenItsWait`.
