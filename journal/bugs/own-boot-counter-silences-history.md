# A `BootCounter` without the valve's note silenced history's warning

**Found** by a model that reviewed the defaults.

**Cause.** The default `read_valve_note` said that nothing was unreported.

**Fix.** The default says that actions of any date may be, from the second start on. Making both methods pure would have broken the programs of plain sensors for nothing.

**Cost.** Each restart of such a device makes history warn of all the valve's earlier time, unless it stopped in order with actions to leave.

**Test.** `FailSafeReports.OfADeviceThatKeepsNoNotesSayAfterEachRestartThatAnyMayBeLost`.
