# A sound flow stays marked for over a minute after several outages

**Closed.** What is left is [a limit of the fault model](../../docs/promises.md#the-fault-model).

Found by the outside check, and shown again by the record's tester, a model: three or four freezes of 3 s, 20 s of calm and one more. The flow returned 88 to 97 s later, where the promise is 60 s.

**Cause.** Its allowance is used up, so its trial is four times its longest lull.

**Fixed for a sensor that froze or restarted.** `relapsing` binds only while nothing changes, and the serials show such a change: too few for the time, or a new block. `PauseWatch` sees that, and the stretches end.
It counts only during a mark, and only for a sensor that had kept its period. The ledger's longer trials and the budget still hold against such a device.

**Why it stays for a path.** The two promises conflict. Take a path that works while the flow is marked, and fails whenever it is admitted. Up to the readmission, the controller has seen the same of it as of a path that is mended.
A rule that readmits the mended one within 60 s readmits the other every time, and each round adds promised misses that no mark leaves aside, which breaks `relapsing`.

**Tried: a cap on the trial.** On the bench, a flow of 100 ms had outages of 3 s between lulls of random length, and then a sound path. The audit's test of `relapsing` was run after each outage.

| runs | trial | broke `relapsing` | had budget, and not back in 60 s |
|---|---|---|---|
| 400 of 10 minutes, q = 0.9, mean lulls of 3 to 25 s | four lulls | 0 | 89 |
| | 45 s at most | 0 | 0 |
| | endless | 0 | 90 |
| 240 of 30 minutes, q = 0.9 and 0.99, mean lulls of 6 to 25 s | four lulls | 0 | 78 |
| | 45 s, or 1.5 lulls if that is longer | 7, all at q = 0.99 | 51 |

The first runs made a cap look free, and it was built in. The longer ones showed that it breaks the promise on ordinary random trouble, so it was undone. A flow that is marked is still carried, so staying out is the safer failure.

**Tests.** `FiveOutages.*`, of which `LimitOneWhosePathFailedStaysOutForOverAMinute` is expected to fail, and `PauseWatch.*`.
