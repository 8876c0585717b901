# An idle gateway called itself deaf, by a link that was lost minutes before

- **Found by** a model that traced `JammedBand.test_a_plan_seldom_stays_on_the_jammed_channels_for_minutes`, which failed at 9b51bf2e with 9 wrong seeds of 108, and 0.0 on seed 83.
- **Showed as** a mesh that had recovered from a jam, and fell to a fifth on time 200 s later. A sound gateway had left, so its standby plan and then its comeback had to spread over five clear channels.
- **Cause.** `Deafness` took a silence of 1.6 s for a fault if a device listed its link to the gateway as lost, or the reverse. But a link that no plan uses stays listed until its beacons are good again, here since the jam began. And a gateway with no traffic hears only beacons, of which two thirds were jammed. The rule is as old as 0.4.0.
- **Fix.** A loss counts only if it is of a link that is in use, or was reported as such during this silence.
- **Cost.** A gateway whose antenna fails is no longer found sooner by a link that it had lost before.
- **Test.** `JammedBand.test_an_idle_gateway_is_not_taken_for_deaf`. A gateway left on 14 seeds of 130 before, and on 2 of 200 now. Those two were in the jam's first 15 s.

## Had the gate's rate risen?

The first guesses were the bit for a spare command's life, the lending of appointments and the changes to trials. The counts show no rise, so none was undone, and none was measured by itself.

| seeds with the valves under 0.8 | 1 to 108 | 109 to 362 | worst |
|---|---|---|---|
| 0.4.0 | 4 | 11 | 0.375 |
| 9b51bf2e | 9 | 10 | 0.0 |
| 9b377b31 with this fix | 0 of the gate's 28 | 4 | 0.47 |

The last row also has two later changes to lending. The gate is unchanged.

**What is left.** Seeds 52 and 58 of 9b51bf2e lost no gateway, nor did three of four wrong seeds of 0.4.0. In most, the near valve is admitted in the lulls of the jam's first 90 s, and each further outage costs it about six of its 20 misses. It then waits for those to age.
In the others a few misses of the far valve, over eight hops, mark it. Why a standby plan and a comeback cost so much in a jam was not traced.
