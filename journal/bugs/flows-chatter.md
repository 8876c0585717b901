# A path that misses in bursts is marked three times in a minute (open)

Known from the manual, and shown by a model, with 3 s of misses every 25 s.

**Cause.** The flow's second trial fits into the lull. That was first put down to its limit of 15 s after misses, which was wrong for this test: both marks are for silence, so the limit is 30 s.
But a trial also ends once the flow has earned what it owes, here after 18 s. The 15 s are a second way to chatter, for a flow that is heard while it misses.

**Tried: a longer second trial.** A raises the 15 s to 30 s. B lets no earnings end the wait against chatter. The bench's flow has 100 ms and q = 0.9.

| | as it is | A | B | A and B |
|---|---|---|---|---|
| marks, with a burst every 25 or 29 s | 3 | 3 | 2 | 2 |
| a sound flow is back after two bursts 25 s apart, in | 18 s | 18 s | 30 s | 30 s |
| `FiveOutages.*`, [the slow return](K8-slow-return.md) | 4, 16 and 163 s | the same | the same | the same |
| other tests of the controller that fail | | 2 | 0 | 2 |
| all other seeded tests | pass | not run | pass, but for `isolation`, which caught the experiment's `getenv` | not run |
| swarm, seeds 41 to 240: failures | 3 | not run | the same 3 | not run |
| and messages promised | 2,307,561 | | 2,303,233 | |
| pilot: flows that chatter, summed | 33 | not run | 34 | 37 |
| and the mean promised share | 0.9558 | | 0.9553 | 0.9539 |

The pilot ran `faults`, `herd`, `crash-in-alarm` and `interference`, with seeds 1 to 5.
A's two tests pin the 15 s, which [the outside check asked for](../status-rules.md) when slow flows stayed out with every reading on time.

**Neither was kept.** A does not cure the test. B does, but no fewer flows chatter in a simulated plant, and a sound flow is out for 12 s longer. It also draws simulations anew, and was not run under the outside check.
B is the one to take up: `Trial::passed` must also wait for the second term of `Ledger::trial_ends`.

**Test.** `Marks.KnownIssueAPathThatMissesInBursts*`.
