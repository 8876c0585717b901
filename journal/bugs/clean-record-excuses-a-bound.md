# A clean record excuses a bound that does not fit (open)

- **Found by** a model that read the code.
- **How it shows.** A slow sensor with a clean record stays admitted while its bound fits only at q = 0.75, even on a new path.
- **Tried.** With [the plan's word corrected](lost-proof-keeps-a-slow-sensor-out.md), the excuse was switched off, so that only the controller could let a flow's messages overrule its bound.

| | with the excuse | without |
|---|---|---|
| `hall`, `rack`, `yard` and `skid` on draw 23 | 0.974, 1.000, 0.999, 0.996 | 0.974, 1.000, 0.999, 0.991 |
| `herd`, five seeds: flows that are back 5 s after their gateway's death | 98.7% | 81.4% |

- **Why it was undone.** Three sensors of `herd` were held out for up to a minute by their bounds alone, which fails `failover.herd`. At one reading a second, their own messages need 20 s to prove a path.
- **What it needs.** A tighter bound over five to seven hops, or a burst of probes with the flow's deadline that proves a new path within a second or two.
- **Test.** `Forwarding.KnownIssueASlowSensorWithACleanRecordFitsThoughItsBoundDoesNot`, expected to fail.
