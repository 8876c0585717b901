# `plan --any-one-loss` left out relays that loops depend on

Found by the files' tester, a model.

**How it showed.** For two valves behind three repeaters, only the last repeater was tried. Nor was a relay that carried only commands.

**Cause.** A flow's way was guessed upwards, by where each repeater sent most bytes of readings and commands. Beside valves, that leads away from the gateways.

**Fix.** The meter decodes each frame. A valve's way is traced back along its own commands, and the way up counts only what goes up. Relays of both are tried.

**Cost.** More losses to try where the two ways differ.

**Test.** `tests/planner/test_against_sim.py`.
