# Live headroom shows too little load for relays beyond a repeater (open)

Known from the manual, and shown by a model.

**Cause.** The page adds up loads along the first hops that flows state. A repeater has no flow, so every way ends there.

**Not built.** Repeaters would have to report their parents, which is a new message on the air.

**Test.** `Load.KnownIssue*`.
