# `apply` exited 2 after it had written the change

Found by a tester of the operator's tools, a model.

**How it showed.** With an unreadable `revoked.txt`, the next restart of a gateway put the "refused" change in force.

**Cause.** That file was read after the other writes.

**Fix.** It is read before them.

**Test.** `RestoredState.WritesNothingIfItsRevokedNamesCannotBeRead`.
