# Wider limits made a running valve refuse commands

**Found** by a tester, a model, in [the fix that gave valves their limits](valve-ignores-its-limits.md). After `max` had gone from 50 to 100, a valve refused 80 and failed safe, and `apply` had named no file.

**Cause.** The valve kept the limits of its start.

**Fix.** `apply` names such a valve, and `DeviceClient` takes new limits from its file within 4 s, as it does keys.

**Cost.** A device on another machine still needs the copy of its file, and no mark says that it refuses commands for its limits.

**Test.** `DeviceClient.HoldsValvesToTheirLimitsAndLeavesThoseOfReadingsToTheLists`.
