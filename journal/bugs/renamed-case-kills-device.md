# Correcting the letter case of a device's name silenced it

**Found by** a tester, a model. After `Pv-101` became `PV-101` by `apply`, the valve was never heard again.

**Cause.** A simulated crystal is drawn from the name. The device's new process used the new spelling and the air kept the old, so their clocks were hours apart.

**Fix.** The air takes a new spelling as it takes a move, and builds its model again. Drawing from the folded name would have changed every seeded run.

**Test.** `test_a_device_is_heard_after_its_name_changes_its_letter_case` in `tests/live/test_air_layout.py`.
