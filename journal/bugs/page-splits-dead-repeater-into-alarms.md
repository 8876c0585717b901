# A dead repeater was several alarms, and none blamed it

Found by the connectors' tester, a model.

**Cause.** A relay counted as silent only if it had been heard, and a repeater has no flow.

**Fix.** The controller takes a repeater for silent when all devices whose first hop it was are, and two of them fell silent together. So `watch` and the history name it too. It needs the restatement of `blame-never-updated.md`, since the first mark comes before the second device is overdue.

**Cost and limit.** Two devices behind a repeater that lose power together are blamed on it. With one device behind it, nothing tells the two apart, and the device is blamed; its reason names the path. That holds too when the others go through that one, as they did in the test's first layout and in one of the tester's five runs.

**Test.** `Observers.ARepeaterIsBlamedOnlyWhen*`. In both of those cases the reason names the repeater as a suspect (`blame.md`, `Observers.TheRepeaterOf*`).
