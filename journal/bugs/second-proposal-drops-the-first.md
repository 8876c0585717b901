# A second `propose`, or `finish`, silently dropped a proposal

**Found by.** A tester (a model), on the programs of 0.3.0.

**How it showed.** Only the later of two edits took effect, and none just before `finish`.

**Cause.** The second overwrote the first, and `finish` did not wait.

**Fix.** The second throws, unless it amends the first under a higher version. `finish` waits.

**Cost.** A program that did so now gets an exception.

**Test.** `CommandedValve.LosesNoProposalWithoutAWord`.
