# The check from outside, after bids and refunds

A tester who is a model, and wrote none of that code, repeated [the last check](check-after-store-ids.md) with new seeds and the default router. No seed was run twice.

## What is promised

| source | promise | tried by |
|---|---|---|
| the requirements | Of any 2,000 messages of an admitted flow, q are on time | `window`, in both checks |
| | Nothing is handed over late, twice, altered or out of order | the rules of those names |
| | A flow without a path is refused, or marked within 2 s | `silent`, `unnoticed`, `undecided` |
| | What is acknowledged is on two disks, and outlives a crash | `unreplicated`, `lost`. A kill drops no unsynced write, so syncs were not tried |
| the manual | History has each reading, command and change of status once and in order, or warns | `history_*` |
| | One of the controllers that share a gateway has a valve, which obeys no earlier one after a later | `one_in_charge`, `unfenced`, and by hand |
| | An assumed miss is given back | by hand |
| | Lists and revocations need a majority, and then hold | `not_applied`, `revoked`, and by hand |
| the changelog | What 0.2.0 stored opens whole | by hand |

[outside-check-rules.md](outside-check-rules.md) lists the smaller promises with their rules.

## Drawn faults

Half of the seeds had two radios a gateway (*). One plant takes 35 to 50% of the four cores, and two take 70 to 85%. Seeds 9301 to 9303 and 9401 to 9404 ran two at a time.
The next six had tests or small plants beside them, mostly at a lower priority. A probe synced the disk every 50 ms: in 99% of seconds its median was under 1.7 ms.

| check | seeds | build | result |
|---|---|---|---|
| `tools/check_promises.py` | 9301, 9302* | 11ce0cc | kept |
| | 9303* | 11ce0cc | `history_status`: the product, now fixed |
| | 9304, 9305, 9307*, 9308 | with both fixes below | kept |
| | 9306* | the same | `history_wrong`: the judge |
| | 9309, 9310* | 1fd6aa4 | kept |
| the second check, with 24 sensors | 9401, 9402* | 11ce0cc | held |
| | 9403* | with cheaper checkpoints | `lost`, `unreplicated`, `G7_command`: retention |
| | 9404 | the same | held |
| | 9405, 9406*, with mixed terms | with both fixes | held |
| | 9407*, 9408, 9409, 9410* | 1fd6aa4 | held |

**9303: history dropped one of two controllers' rows.** A status row's serial is its millisecond and one of 1,024 places, which the controller's random instance picks. History took rows of one serial for copies.
Two primaries get the same place once in 512 pairs, and here the first controller and the Modbus server did. The record has no serials, but of 104 pairs of their rows within a millisecond, 32 had lost one and 72 had not,
and one phase of a 1,024 us grid divides them exactly so. Eight of the 32 differed in their reasons, which the judge saw. A controller's rows are now copies only if every field is equal. The disks had both rows, so old stores give them too.
More places would only have made it rarer. Test: `HistoryTest.TwoControllersRowsThatShareASerialBothComeOnce`.

**9306: a false alarm.** Across a partition, the later controller's first command to arrive had been issued 16 ms before the earlier one's last. The valve got them 10 ms apart, in the order of their serials, and history has that order,
as [library.md](../docs/library.md#history) says. `unfenced` allows this, but `history_wrong` went by the time of issue. It now demands the order in which the valve was handed them, which also admits just one order.
Two doctored records in `test_drawn.py` show that it catches a swap on either side. The same record then passes.

**9403: rows really went, as documented.** Another program filled four of five disks for 5.6 s at 105 s. Each gateway logged that it dropped its oldest history, as [retention](../docs/gateways.md#retention) says.
All 1,285 missing messages are from the first 25.6 s, and the answers for all nine of their flows warned of retention. That judge knows of no retention, and was left as it is.

`backdated` and `not_returned`, which failed last time on a starved machine, did not show. The scheduler was traced in case they did.

## The earlier finds and cases

Of 111 finds, the four known ones show: K11a, K11c, K16, and a dead repeater that the page splits into alarms. 96 did not show, and 11 could not be tried at first:

| finds | why | then |
|---|---|---|
| three of the mesh | most likely their plants drew the same ports from my narrow range | not shown, with distinct ports |
| five that need libfaketime or 0.1.0 | neither was installed | not shown |
| headroom | the script fails when `plan` says that no alarm is carried | that answer is right |
| renamed gateways, and two restored ones | the product refuses their steps, as last time | not tried |

One wrong guess: a gateway with a wrong clock seemed never to catch up. It was its metrics that hung after one request. `strace` shows libfaketime shifting a monotonic `timerfd_settime` to a negative time, which fails. A copy that asks once passes.

Four orderly restarts of the Modbus server left both flows of q = 0.999 admitted. `long-absent-root` and `time-source-loop` have a share of 1 and hold every flow.

**`root-blinks` is open.** Its valves get 0.90, 0.97, 0.55, 0.99, 0.94 and 0.97 on seeds 1 to 6, where the aim is 0.99, and on seed 1 their marks blame links before the gateway. [The misses are real](assumed-misses.md), and the mesh's.
The planned mesh has no such loss: `tests/cases/test_changing_plans.py`.

## By hand

| case | result |
|---|---|
| Three primaries open two valves at one instant, 134 times, most with a gateway killed or paused just then | 268 tenures, and no two overlap |
| Of three controllers, the one in charge is killed 14 times, and paused 26 times for 0.45 to 1.5 s | no two running controllers had a valve |
| The budgets after those | 4 of 20 left, with 12 assumed, so both valves are refused. That is the fault model's limit for dead controllers, and the reason says so |
| Ten times, a paused controller wakes after its successor and the valve were killed, and in half of them every gateway | 947 confirmed commands, in the order of their serials |
| `apply` with two gateways paused; another edit at those two; then the stale one beside a restored one | exit 3; in force; nobody is served until the third is back, and then the edit holds |
| Two gateways are killed 20 to 300 ms into `apply`, eight times, and come back without the third | what was called in force was there. One that "may be in force" came back with the third |
| `--revoke` with one, two and three gateways off | exit 0, 1 and 1, and no reading after a success |
| The upgrade from 0.2.0, deployed and under `run`; a backup and a blank folder of 0.2.0 put back | no row is missing, and a revocation holds |
| The same with sensors of q = 0.999, at 11ce0cc's controller | refused unless closed first, which was known |

Thirty gateways' cost at admission is in [checkpoints-once.md](checkpoints-once.md#what-the-gateways-spent-it-on).
