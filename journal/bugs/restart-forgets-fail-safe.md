# After a restart of the gateways, no client was told of a fail-safe that still held

**Found** by a tester, a model. After `punctual restart`, a new client had `failed_safe=False`, and `watch` printed nothing.

**Cause.** Gateways kept each valve's last action and receipt only in memory, and a valve never repeats an answered report.

**Fix.** `ValveMemory` keeps them in a note, and reads the log's end again at a start. See [the design](../valve-state.md).

**Cost.** A note every 5 s, of some 80 bytes a valve, and at a start the reading of up to 10 s of rows. The first start after the upgrade looks only at the last 16 MiB.

**Test.** `RecalledValves.OutlastAPowerCutThatFollowsAtOnce` and `OutlastTheirRowsAndAPowerCut`.
