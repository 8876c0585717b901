# A change to three channels marks flows

**Found by** that test.

**Showed:** `ChangingChannels.ASecondChangeFollowsTheFirst` passed before the mesh had its way back, and fails on its own seed since. Of seeds 1 to 16, none failed before and one does now. Three flows are marked for 14 to 27 s, just after the plan for the three channels.
**Cause:** switching parts of the way back off one by one, only the tries of other ways mattered. There are two in this run, at the first plan's start, when a parent is closed for a moment. They draw the run anew. A minute later a link fails under the new plan, whose channels were not all measured, and is reported lost only 13 s after the first mark. Why that takes so long is not traced.
**Fix:** `other_ways_due` counts its 2 s from when the parent closed, so the two needless tries are gone. That does not mend the link that fails on channels which were never measured, which stays a known issue.
**Cost:** None.
**Test:** `ChangingChannels.ASecondChangeFollowsTheFirst`, as it was before the way back.
