# `watch` showed a valve that came back within 1 s as admitted

**Found by** a tester, a model, with two `apply`s in a script: one removed a valve's flow, and the next put it back.

**Showed as** closed, pending, admitted for under a millisecond, degraded for 2 s, admitted. Its controller went from pending straight to admitted.

**Cause.** An observer takes a valve's state from its controller's last claim, for up to 1 s. It kept that claim while the flow was off the lists, and believed it again on the return.
[The earlier fix](watch-admits-a-returned-flow.md) forgot the keeper's statuses, but not the claims.

**Fix.** A valve's claim is forgotten when it leaves the lists. The tester's script then agreed with the controller in 3 runs of 3.

**Test.** `Observers.AValveThatReturnsIsNotAdmittedOnItsControllersClaimFromBefore`.
