# Two standbys both took the valve when its dead controller was restarted at once

**Found by** the tester of old leads, a model, in [an earlier fix](bug-quick-restart-two-in-charge.md).

**Showed:** both got `on_charge(true)`, and one lost the valve again 1 to 3 ms later (26 of 60).
**Cause:** each waited one turn for the lowest instance that it heard. That was the newcomer, which goes last.
**Fix:** only those that were heard before the holder's last claim count for that turn.
**Not done:** a turn for each lower instance would take a takeover to the edge of its second. So if the lowest of three that wait does not want the valve, two can still overlap until a claim has crossed the wire. The valve's fence orders them. The next tester showed that live, in 12 deaths of 40, for up to 4 ms.
**Test:** `Budgets.APrimaryThatIsRestartedAtOnceMakesNoTwoStandbysTakeTheValve`. `Budgets.KnownIssueTwoStandbys*` shows what is left.
