# A stolen device keeps the hop keys, and bare acknowledgements have none (open)

Known since the design, and shown by a model. [The manual](../../docs/security.md#attacks-on-the-air) has the effects.

**Cause.** All nodes share the hop keys, and a message's age is vouched for only by its hop. A bare acknowledgement has 5 bytes and no tag.

**Not built.** Keys for each link, or a way to change them, are a new protocol, and would still not stop a relay that is not yet revoked from lying about an age. A tag on every acknowledgement costs air time that bare ones were brought in to save.

**Tests.** `Commands.KnownIssueAreHandedOverLate*` and `ShortFade.KnownIssue*`. The second has a twin without the forgery, which loses nothing. `RevokedDevice.KnownIssue*` shows that a revocation leaves the hop keys as they were.
