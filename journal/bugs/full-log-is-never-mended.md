# Damage in rows that the peers had dropped was never mended

**Found by** a tester, a model.

**Showed.** A gateway found damage in its oldest rows, which its peers had trimmed, and in a recent row. The recent one was mended, but `caught_up` stayed 0, and history of the time between warned, for up to the whole retention.

**Cause.** All damage was one span, which never shrank, and was given up only when its end was past retention.

**Fix.** `DamageList` keeps each find with its own times. A find counts as trimmed once every peer has said that it lacks those batches, and has trimmed that time. A peer that is off, or has damage there too, is waited for.

**Cost.** The note still has one span, so a restart joins the finds that are open then.

**Tests.** `DamageInRowsThatPeersDropped.*`.
