# A fault during the survey shaped every later plan

**Found** by the swarm, in seeds 3100238, 830154 and 1000033. A flow with 30 ms stayed on two or three hops beside a good direct link.

**Cause.** The share of beacons that arrived was measured once, for two seconds. A device that lost frames just then, or a gateway that restarted, seemed lossy for the whole epoch.

**Fix.** A node that lost frames from all its neighbours says so when a run of its tries has proved that over (`HearingCheck`). A node that all neighbours missed, and that heard them well, counts as having been absent (`excuse_absences`). Forgetting such losses after a time would have put flows back on a relay that stays lossy.

**Cost.** One more whole plan. A busy node that goes on losing about 15% may pass by luck after many hours. A device that restarts before its loss ends forgets it, and its links stay shunned: seed 1000033.

**Test.** `PlansAfterFaults.UseARelayThatLostFramesOnlyDuringTheSurvey`, `HearingCheck.*` and `LossesInASurvey.*`.
