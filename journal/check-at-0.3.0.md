# The check from outside at 0.3.0

A tester who is a model, and wrote none of the code, checked 5c4c1de1. In eight runs nothing acknowledged was lost, no controller or valve was handed anything late, twice or altered,
no window was overdrawn, and no flow missed silently. Recovery was poor.

**The check is incomplete.** Each checker ran four seeds of the ten intended, for lack of time. The scripts that show faults of 0.2.0 were not run.

## Every run

Four plants shared six cores, which were about 90% busy when sampled. A sleeping process woke 23 ms late at the most. * is two radios a gateway.

| `tools/check_promises.py` | broken | the alarm's promised share | flows admitted at the end |
|---|---|---|---|
| 9901 | `stalled` | 0.34 | 41 of 69 |
| 9902* | `stalled` | 0.28 | 45 of 69 |
| 9903 | `stalled` | 0.31 | 48 of 70 |
| 9904* | none | 0.28 | 59 of 69 |

| the second checker, on 24 sensors | broken | promised share | valves promised at the end |
|---|---|---|---|
| 9951: devices restart across changes of plan | none | 0.77 | 0 of 7 |
| 9952*: the planning gateway fails while plans are on their way | none | 0.70 | 0 of 7 |
| 9953: drawn faults | none | 0.49 | 0 of 7 |
| 9954*: drawn faults | none | 0.37 | 7 of 7 |

- **`stalled` is the plant's fault,** and within the fault model. Each stall lasted 1 to 2.6 s and was counted from 3 to 11 s after all gateways had regained power, while the host was never over 15 ms late. That fits the known issue of the mesh forming again.
- **Valves often stay marked after the faults end.** No rule fails on that. [The last check](check-planned-mesh-again.md) traced the like to late hosts. No run on idle cores was made here, so the cause is not settled, and there is no test.
- The second checker also counts what the documents allow and a strict reading would not. In 9953 and 9954, about 42% of receipts came after D, and 5 and 53 MQTT readings were stale but `good`. The slowest mark took 2.08 s.
- Not looked into: 33 of history's final answers were in doubt in 9953. One `apply` exited with 1 in each of 9952 and 9954, as did two `restart`s in 9954.

## Which rule checks each promise

[outside-check-rules.md](outside-check-rules.md) also covers history, changes and the bridges.

| promise | rule |
|---|---|
| q of any 2,000 messages are on time, across restarts and takeovers too | `window`, `overpromised`, `relapsing`. They count only promised messages, and only fast flows fill a window |
| Nothing is handed over late, twice, altered or out of order | `late`, `duplicate`, `altered`, `reordered`, `false_receipt` |
| A flow with no path is refused, or marked within 2 s | `silent`, which allows D more; `unnoticed`, `undecided` |
| A delivery is on two gateways, and a crash loses none | `unreplicated`, `history_lost`. A kill drops no unsynced write, so only the swarm checks syncs |
| Marks follow the states, last 2 s and have a reason | `bad_state`, `flicker`, `no_reason`, `while_closed` |
| A mark's cause and blame are right | `wrong_cause`, for outages only |
| Flows return by themselves, and assumed misses are given back | `stuck`, `not_returned`, `false_budget`. A flow that goes on missing need not return |
| The stated bound; the lengths of trials; a cause brought up to date every 10 s | none from outside |
| All of this on 2,400 sensors and 180 valves | none here: every run used the pilot |

## A second reading of changed tests

This covers the swarm, the checkers and chosen tests since e03fee12. Moved and deleted tests were compared by name and by assertion, not by their fixtures.
The [five loosened tests](fault-tests-on-the-planned-mesh.md) are restored, some as expected failures. `tools/check` changed only in comments, and the swarm's recovery rule is as strict as before. These are less strict:

| test | what it no longer checks |
|---|---|
| `NeighboursThatSayAnythingBringNoDeviceOrGatewayDown` | It went with the old mesh. Random frames are tried on the hop guard and on joining, but no such test of a running planned node was found |
| the swarm's `TagChecker` | It sees only that a device's consecutive frames end differently. Its planted bug, a constant tag, is cruder than the old one, which needed a restart |
| Modbus, "never stale" | It ran on `etx` so that valves always held receipts back. Nothing forces that now |
| `test_regression.py` | That its overload is one. Its baselines are now constants, though the overload's limit rose from 0.9 to 1 times theirs |
| `LongCommands` | It runs 70 seeds, where the search for its old bug had up to 500 |

The moved tests' changed expectations are [on record](deleting-the-old-mesh.md).
