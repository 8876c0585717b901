# A plan started after the fault that it went round had ended

**Found** by `test_every_seed_recovers_in_time`, in seed 20 of `half-made-change`. Nine flows were marked 8 s after the last fault, for 20 s.

**Cause.** A whole plan was made while a relay was obstructed, and used a link that hardly worked. The relay came back during its delivery, and the plan started all the same.

**Fix.** A small region's plan is made again if a device that was lost has come back. That waits 3 s for the neighbours' reports: without the wait, the new plan took the same link.

**Cost.** One more delivery.

**Test.** That one.
