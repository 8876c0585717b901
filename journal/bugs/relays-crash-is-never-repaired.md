# A loaded relay's crash is sometimes not repaired (open)

**Found** by a model that turned a filter in `test_known_seeds.py` back into the assertion that it had been. The search for another bug skipped every seed with a share under 0.9.

**How it shows.** Fourteen sensors send through four pairs of relays, and R4b dies at 50 s. On seeds 27 and 31 of the first 40, only 0.40 and 0.50 of the readings from 55 to 85 s are on time, on the mesh of 0.3.0. Without the crash, all are. No promise breaks.

**Cause.** The survivor's share of the load fits one appointment, and that leaves its link only two or three windows. So the rescue links shed flows, and only a whole plan gives the room. That plan's parts must cross the same full link, and take 14 to 28 s.

**Tried.** The bug remains. Of 150 seeds, 14 have a share under 0.9 with the first row.

| change | result | kept |
|---|---|---|
| A relay counts as dead once it has ignored its patch for 3 s and been unheard for 10 s. [Patches void fewer plans](plan-starts-while-it-waits-behind-patches.md), and small plans go twice as fast | seeds 27 and 31 still fail | yes |
| A second appointment for each such relay | 5 of 100 seeds under 0.9, and the worst has 0.63. But 13 more lose a flow, at about 0.93 | no |
| Five windows down to each relay, and not two | the 14 seeds rise from about 0.47 to 0.65, and one is repaired. With four, one seed each of `two-power-dips` and `late-gateway` failed | no |
| A courier that slows down after each repeat | no gain | no |

**Test.** `test_known_issue_the_crash_is_repaired`.
