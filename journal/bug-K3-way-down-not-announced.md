# A way down that came back was not announced

Found by a model that read the code behind the swarm's failures.

**How it showed.** After a valve's restarts it had no route for up to 48 s. `Restarts.AValveRestartsFiveTimesInTenSeconds` failed on 9 seeds of 100.

**Cause.** A relay tells its parent that it has no way by returning a command, or by a correction. Neither changed what it believed that it had told, so a way that came back before the next round was no news.

**Fix.** An offer that gives a relay its only way is always news. The story now fails on none of 100 seeds.

**Test.** `Relay.PassesOnAWayThatComesBackBeforeARoundHasToldOfItsEnd`.
