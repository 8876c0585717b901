# The check from outside, after store ids and majorities

Store ids, founding, decisions by a majority and refunds of assumed misses changed what the manual promises. A tester who is a model, and wrote none of that code,
listed the promises again and tried them on live plants with the default router. No check's limits, timing or workload were changed, and no seed was run twice on one commit.

## What is promised now

| subject | promise | tried by |
|---|---|---|
| Restarts | A restart or a power cut leaves no lasting warning. Nor does one disk at a time that is lost, replaced, restored, renamed or removed | both checks, and by hand |
| Losses | Two stores that go before their rows are copied make history warn. The warning is withdrawn if one comes back whole | by hand |
| Founding | New folders found a plant. New machines for every gateway are a loss of the past, and spend every budget | by hand |
| Checkpoints | One is confirmed once a majority has synced it, so no window is overdrawn across restarts | `window`. A kill drops no unsynced write, so the sync itself was not tried |
| Revocations | `--revoke` succeeds at a majority. No gateway then serves that client, even one that was off or restored | `revoked`, and by hand |
| Lists | `apply` needs a majority, and edited lists need a quorum | `not_applied`, `not_told`, and renames by hand. A refusal for want of a quorum was not tried |
| Valves | Two controllers that share a gateway never both take one. A valve obeys no earlier controller after a later one | `one_in_charge`, `unfenced`, and by hand |
| Refunds | An orderly restart of the controller costs no flow its promise | by hand |
| Causes | A mark's cause is the rule that fired, and is brought up to date 2 s after the mark | `wrong_cause` |
| Upgrade | All that 0.2.0 stored opens whole | by hand |

## Drawn faults

Up to three plants shared four cores with compilers, on a machine whose load was 16 to 97 on 32 cores. Even seeds of `tools/check_promises.py` had two radios a gateway.

| seed | commit | result | class |
|---|---|---|---|
| 9201, 9202, 9203 | 758f4ff | kept | |
| 9204 | 8315c4d, with the first fix below | `not_returned`, 3 times | The gateways measured syncs of 11 and 24 ms in the calm, while others linked programs on that disk. Nothing else measured the disk then |
| 9205 | the same | `wrong_cause`, `backdated` | A wrong answer, now fixed; and a pause before the callback |
| 9206 | fa6c369 | `backdated` | A pause before the callback |
| 9207 to 9210 | 1e07a6d | kept | |

The second check shares no code with the product, and ran with 24 sensors.

| seed | commit | result | class |
|---|---|---|---|
| 7402 (not new) | 758f4ff | held | |
| 9102 | 758f4ff | `S14_wrong_grant` | The check's own fault |
| 9103, 9104, 9106 | 8315c4d, with the first fix | held | |
| 9105 (mixed terms) | fa6c369 | `S14_wrong_grant` | The check's own fault |
| 9108 | fa6c369 | held | |
| 9107 | 1e07a6d | held | |
| 9109 | 1e07a6d | `lost`, `unreplicated`, `G7_command`, `G7_status`, `S14_wrong_grant` | Retention on full disks, with a warning |
| 9110, 9111 | 1e07a6d | held | |

**Warnings.** Every run of the first check kills all gateways at once, and none of 1,394 final answers warned. Before store ids, all 696 did. In the second check only 9109's did, for retention.
While faults went on, 578 of 15,517 answers warned though whole, and 342 warned and were short. The stricter `needless_doubt` of 172a8fe passes the earlier records too.

**`backdated`.** Two commands reached a valve's callback 15 and 19 ms after their last check, and so after D. No call that can block lies between the two, and the usual gap is under 10 us.
Gaps over 3 ms were 0 to 3 a run with two plants on the cores, and 9 or 10 with three plants and a build. So this is taken for the fault model's pause before a callback. The scheduler was not traced.

**`S14_wrong_grant`.** A sensor held `admitted` for over a minute while both recorded controllers had marked it. My first guess was a lost grant. But the Modbus server takes writes, so it is a third controller, and a sensor is told the best word.
Its registers read `good` for all four flows throughout. `tools/check` already leaves this case out.

**Seed 9109** filled four of five disks for 4 s. They dropped their oldest rows, as [retention](../docs/gateways.md#retention) says: 1,566 readings of the first 27 s were on no disk, and each such flow's answer warned. 0.2.0 breaks the same rules on that seed, but for the grant.

## By hand

On the starter plant, with each part in a process and folder of its own. Each case compared history with what a client had been handed, and no row was missing without a warning.

| case | result |
|---|---|
| Three blackouts running; one with a lost disk, for each disk; one during a repair | whole, with no warning |
| A blackout after which one gateway stays off | warns until it is back, or off the list |
| Each machine replaced in turn; each backup restored in turn; an old machine back in place of its replacement | whole |
| Three renames in turn; a removal; a rename on separate machines | whole. Two at once are refused |
| Two disks lost with the only copies | warns, and is whole again when one returns |
| Two or three folders restored at once | warns |
| Every machine replaced | warns. Flows were admitted at once until 8306b56, and are refused since |
| `--revoke` with one, two and three gateways off | exit 0, 1 and 1. No reading came after a success, and the gateway that had missed it did not serve the client |
| Two or three controllers started together, 12 times | two took one valve once before bids, and never with them |
| Orderly restarts of the controller, with flows at q = 0.999 | all admitted again |
| The upgrade from 0.2.0, deployed and under `run`; then a backup of 0.2.0 restored | whole, and a revocation holds |

## Finds

1. **A client was told that the plant is not running** by a gateway that was only waiting for a quorum. The gateway's reason was in its pulses, but counted only once a link had closed. A hold of over a second now counts as a refusal.
2. **A dead sensor read `on_trial` for 0.4 s too long** (9205). Its mark was stated again when a gateway came back, and each statement put the refresh of its cause off by 2 s. The first refresh is now timed from the mark. Test: `Admission.*`.
3. **The upgrade refuses sensors with q = 0.999 for 2,000 readings,** since the last checkpoint of 0.2.0 has no times. A controller of 0.2.0 that closed its flows 2.5 s before `finish` avoided that.
4. **A first start can leave a needless warning.** One gateway ran alone, `provision` heard it, and its folder was then replaced. No store was a founder, so the time before counts as lost for good.
   Nothing that is left shows that the first gateway had no peer, so this is a limit, and it errs safely.

## Leads

| lead | answer |
|---|---|
| Seed 7402 ends with 4 of 7 valves promised | The other three really missed 15, 15 and 18 of 20, and were charged exactly that. Seed 9103, before refunds, ended with none: 10 to 15 real misses each, and 1 to 6 more charged. So did 9110, with refunds: 13 to 19 real, and up to 5 more. The extra was not traced |
| Its `restart` lost its place | The drawn fault kills that gateway 48 ms into the restart, which is an ordinary crash |
| The case of renamed gateways times out | It renames three at once, which `run` refuses. One at a time loses nothing |
| The case of two restored gateways times out | It waits for them to serve, and they rightly serve nobody until the third is back. The revoked client is then turned away |
| 27 `fenced` drops with one controller | Also in 0.2.0 (27) and with the default router (28). A command that is issued before `on_charge` is counted so, and nine valves get three each in that time |
