# A quoted name before a comment revoked nobody

Found by the operator's tester, a model.

**How it showed.** With the line `"dcs-a" # laptop stolen` in every list, dcs-a went on commanding. Names inside a comment could be revoked instead, and `a, b; c` missed b.

**Cause.** The list was read as CSV, once for each separator, and a line that began with a quote kept its comment.

**Fix.** One pass that knows quotes, all three separators and comments, which no CSV reader does. No cost.

**Test.** `RevokedList.HasTheNamesBeforeACommentAndNoneInIt`.
