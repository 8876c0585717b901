# Of two revocations at once, one was lost

Found by the operator's tester, a model.

**How it showed.** Revocations from a script all said "Revoked.", and some of those clients went on commanding.

**Cause.** Each read the list, added a name and renamed its copy into place, with no lock.

**Fix.** `add_revoked` locks the list's folder, since the file itself is replaced. No cost.

**Test.** `RevokedList.LosesNoNameThatIsAddedAtTheSameTimeAsAnother`.
