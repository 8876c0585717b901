# Swapped values passed if their letter case changed too

Found by the tester of users' files, a model, on real processes.

**How it showed.** `fill:bool drain:bool` became `Drain:bool Fill:bool`. A valve with the old file confirmed a command to fill, and read it as drain.

**Cause.** Only the size guarded the valve, and the rule for sizes compared names exactly.

**Fix.** That rule now ignores letter case. A swap under new spellings still passes it, but the valve can open no command of another meaning. See [the design and its costs](../labelled-payloads.md).

**Test.** `Revisions.NoSizeGetsASecondLayout`, `Commands.InOtherUnitsThanTheFilesAreRefusedAndTheValveFailsSafe` and `ChangingValues.*`.
