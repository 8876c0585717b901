# A stolen device keeps the join key (open)

Known since the design, and shown by a model. [The manual](../../docs/security.md#attacks-on-the-air) has the effects.

**Cause.** All nodes share the join key, and it comes in their files. It lets its holder disturb devices that have no working plan.

**Not built.** A new one would need a new file for every device at each revocation. [Signed epochs](../attacks-on-the-air.md#forged-epochs) would make it worth less.

**Test.** `RevokedDevice.KnownIssueStillHoldsTheJoinKey`.
