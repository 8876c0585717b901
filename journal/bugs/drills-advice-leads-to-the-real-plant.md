# Beside a drill, a command that named no plant went to the real one

- **Found by** a tester, a model.
- **Showed as** a rehearsal's `send` that moved a real valve.
- **Cause.** The fix that hid drills from such commands made the real plant the only one that ran. The drill's own hint named no folder either.
- **Fix.** A command that changes anything must name its plant while a drill runs too. Readers and `backup` go to the real plant. The hint names the drill.
- **Cost.** None.
- **Test.** `test_a_drill_is_found_only_by_its_name`.
