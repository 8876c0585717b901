# A valve is marked in an alarm of the lowest priority (mostly fixed)

Found by `cases.test_cases`, whose `priority-inversion` failed on one seed after changes to the mesh.
The valve misses a few commands and is marked for 5 to 15 s, so its share is 0.87 to 0.96 where the test asks for 0.99. The audit finds no broken promise.
It failed on 4 of 200 seeds at 934408a, and on none of 160 at 13f6a55 or of 100 at f5a17a5.

**Wrong guesses.** The time that [K12a](K12a-held-frames.md) takes from a command for its sender's lag was blamed, and with it the back-off of beacons. Ending that back-off left 2 of 200, and a tighter reserve cost a fifth of the share.
The ration and the level's ceiling played no part. Tracing every frame of the failing seeds showed three other causes.

| cause | fix |
|---|---|
| A vigil's two ends take turns of 8 ms by the command's time left. Since K12a the receiver's reckoning is less by the lag, so the turns were out of step. A beacon that ended a lag also looked like a change of period, which stopped the vigil | The vigil adds the lag back |
| The middle relay could not hear a gateway that it reached now and then by luck, and [moved to its channel](K7-deaf-sensor.md). The relay before it started a new estimate of the link, and tried hopeless ones for a second | A node that is sent commands moves only for its parent |
| The valve's offers to the relay that delivered every command failed twice running in the crowd, or were no longer made, since its own link up looked broken. After 124 s the relay withdrew the route, for up to a minute | The valve's acknowledgement renews its offer. At any hop, a round that a sender of commands has missed is repeated after 8 s |

Commands that lose a tenth of their time to a lag also get a beacon every 2 s. That was not measured alone.

| variant, each on top of the last | seeds that fail | commands missed in a run |
|---|---|---|
| f5a17a5 | 0 of 100 | 0.03 |
| before | 2 of 260 | 0.18 |
| the vigil | 0 of 258 | 0.07 |
| no move | 2 of 300, both for a stale offer | 0.32 |
| rounds are repeated, and the beacons | 3 of 200, one for a stale offer | 0.34 |
| offers are renewed, with later changes to grants and the ration | 0 of 150 | 0.06 |
| forwarding only by bounds, at 44b9634 | 1 of 150, not traced | 0.14 |

The share of all flows stayed at 0.29 to 0.30. A stale offer costs up to 60 commands, which is what raises two of the means.

**Left.** Stale offers apart, three of the 1,058 seeds since the vigil's fix failed. In the two that were traced, the valve's receipts were stuck on their way up: at the alarm's start, and while one command came late.
`ValveInALowerAlarm.test_known_issue*` in `tests/cases/test_known_seeds.py` pins seed 1,204, the only one of the first 1,400 that shows it since [a change to the mesh](bound-drops-slow-sensor.md). Before that it was 234, where the valve was marked `weak_link` for 4.8 s. Neither was traced.

**Tests.** `Vigils.ASendersLagPutsNoTurnOutOfStep`, `Vigils.ABeaconThatEndsALagIsNoChangeOfPeriod`, `DeafRelay.ThatIsSentCommandsMovesOnlyForItsParent`, `Relay.KeepsOfferingAValveThatTakesItsCommandsButNoRelayThatDoes`
and `Relay.SoonRepeatsARoundThatOnlyTheSenderOfItsCommandsHasMissed` fail without their fixes.
