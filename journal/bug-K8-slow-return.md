# A sound flow stays marked for over a minute after several outages (open)

Found by the outside check, and shown again by the record's tester, a model: three or four outages of 3 s, 20 s of calm and one more. The flow returned 88 to 97 s later, where the promise is 60 s.

**Cause.** Its allowance is used up, so its trial is four times its longest lull.

**Why it stays.** The two promises conflict. Take a path that works while the flow is marked, and fails whenever it is admitted. Up to the readmission, the controller has seen the same of it as of a path that is mended.
A rule that readmits the mended one within 60 s readmits the other every time, and each round adds promised misses that no mark leaves aside, which breaks `relapsing`.
A flow that is marked is still carried, so staying out is the safer failure. No cap on the trial was tried.

**Test.** `Marks.KnownIssueAFlowThatHasUsedUpItsAllowanceStaysOutForOverAMinute`, expected to fail.
