# A lost proof kept a slow sensor out

**Closed.** A sensor's [readings now prove its path](../path-proofs.md), whatever the plan says of it. The rest of this page is from before that.

**Found** by the swarm, in seed 5990. A sensor with <60 ms, 0.95> was back on its calm run's path, and stayed marked `path_too_slow`.

**Cause.** There are two parts.

- The last plan rated its hops at 0.94 and 0.81, while 0.99 and 0.97 of their messages went on time. A hop's meter forgets within 4 s, but the plan's word always counts as 32 samples. So the bound stayed at 58 to 70 ms.
- That path would keep a sensor with a clean record. But the faults had ended the record, and a flow that is held out can begin no other.

**Fix,** of the second part. After 5 s on a later path that is too slow by at most a quarter, a sensor gets its best clean record back, once. It must still pass the controller's trial.

In the seed this now happens at 115 s, and the flow holds from 117 s to 152 s, when a later plan marks it again. That also redraws the rest of the run.
So the fix was tried with its effect held back until 140 s too: on the path that failed, the flow returned at 166 s and missed nothing more. With a wait of 10 s, the first choice, it returned at 171 s, which is 2 s late.

**Cost.** Such a sensor can be admitted while its bound at its own q is up to a quarter over D, and is then judged at q = 0.75. That widens the known issue of `KnownIssueASlowSensorWithACleanRecordFitsThoughItsBoundDoesNot`.
The fix acted in 2 of the suite's 54 other swarm seeds, and both keep every promise.

**Still open.** The first part, which is the better one to mend, and may make this fix needless. A trial build replaced the plan's word after 100 samples, if under a third as many were delayed as planned.
Acting from 143 s, that alone brought the flow back at 163 s. It would act in 4 of the 6 other seeds tried, so it needs a wide run first.

**Tried next.** A `HopRecord` counts a hop's last few hundred tries. Where a cautious estimate from those is better than the plan's word, it takes that word's place. The fix above was deleted.
A quiet hop that the plan rated at 0.6 then fitted within 45 s, both ways. The small rows of draw 23 moved by 0.002 at most. Together with [whole delays of commands](commands-waits-at-relays-are-not-bounded.md), 5 of the swarm's seeds 101 to 200 failed, as many as before.

It was undone because five tests failed with it, and none was traced: two of restarts in turn at seed 14, the jammed band, swarm seed 54115, and one among seeds 31 to 40.
The work is in the commit "Correct underrated hops, and bound commands' waits at relays", which the next one reverts.

**Since then** the clean record is deleted. A sensor that is held out keeps its air, and [its readings prove the path](../path-proofs.md).

**Test.** `PathProofs.MissesThatMarkTheSensorEndItsProof`.
