# Results come late, and flows stay out, on a loaded host

**Found by** a tester, a model, in random fault runs at e561e183.

**Showed:** D3: five results were 51 to 60 ms late in two calm runs, and 211 were late in three starved ones. S11: three flows in the starved runs did not return.
**Cause:** not traced. The controller's own timer was late in the cases that were read.
**Fix:** none yet.
**Cost:** None.
**Test:** `LateStates.KnownIssueAResultIsLateIfTheHostWakesTheControllerLate` shows the late result. `LateStates.LimitAFlowStaysMarkedWhileTheHostKeepsStallingItsController` shows that stalls alone keep a flow out, and that it returns once they end. That this is what kept those three out is a guess.
