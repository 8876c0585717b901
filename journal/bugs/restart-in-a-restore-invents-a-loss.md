# A restart during a restore made history warn of the whole past

- **Found by** a tester of the last fixes, a model.
- **Showed as** a lasting warning "from the beginning", with no row missing, if the backup lacked a store and a restored gateway was restarted before the last had started.
- **Cause.** A copy that starts late first doubts all its past, and `Comeback` takes that back if every gone store went together with every other. A folder counts as a copy until its gateway has heard its peers, so a restart gave up a second id.
  Two stores of one gateway never count as having gone together, which failed that test. And the restart made a gateway forget what it could vouch for.
- **Fix.** Stores of one gateway are not compared. A copy that has yet to catch up keeps its claim, and stands in for each id that it has given up.
- **Found on the way.** Two copies that came back at once each recorded a loss beside the other's old id, which the other was just taking back. So the time in which both originals might have run on had no warning. The id of what a copy lacks now follows from the store's own, and each names the other's.
- **Test.** `RestartInARestore.BringsNoLossOfThePast`, and `test_a_restart_before_the_last_restored_one_starts_brings_no_warning_of_the_past`.
