# A way down that came back was not announced

Found by a model that read the code behind the swarm's failures.

**How it showed.** After a valve's restarts it had no route for up to 48 s. `Restarts.AValveRestartsFiveTimesInTenSeconds` failed on 9 seeds of 100.

**Cause.** A relay tells its parent that it has no way by returning a command, or by a correction. Neither changed what it believed that it had told, so a way that came back before the next round was no news.

**Fix.** An offer that gives a relay its only way is always news. The story now fails on none of 100 seeds.

**A second cause.** News also counted as told when its round began, though every frame of it might fail. It then waited for the next full round, a minute at most. Two cures were built: a new round after any that no parent
acknowledged, and after such a round of news only. The first turned `failover.herd` red, and the second `failover.crash-in-alarm` (93.6%). That is luck: on 48 other seeds the second had 96.9%, against 96.1% without.
No cure was found for those seeds in time, so both were undone. The first is now in, with the [fix for stranded nodes](stranded-after-wifi.md), which has the rates.

**Cost.** In the regression test's overload, `etx` carried 5,650 messages a second on three seeds with the fix and the others of its commit, and 6,050 without. One seed differs from the next by as much.

**Test.** `Relay.PassesOnAWayThatComesBackBeforeARoundHasToldOfItsEnd`, and `Relay.RepeatsNewsThatNobodyHasAcknowledged`.
