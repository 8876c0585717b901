# Gateways from backups served revoked clients

Two restored gateways that obeyed a revoked client were found by the operator's tester, a model (`two-restored-gateways-obey-revoked-client`). That one alone lets it read was a documented limit, and a model that read the
source saw that it could write checkpoints, claims and grants too.

**Cause.** A gateway that lacked the names took that for "nobody is revoked", and any peer would do as a witness.

| option | verdict |
|---|---|
| wait for a majority | two restored gateways of three are one |
| always wait for every peer | after a power cut, one dead gateway would stop the plant |
| always wait for one peer, before reads too | the last gateway of a plant would give no history, and two restored ones still pass |
| **know a copied folder, and let it vouch for nobody** (kept) | nothing inside a folder differs after a restore, but a file's inode and time of birth do |

**Fix.** `folder.mark` holds its own inode and time of birth, and is made anew at each start, so a restore in place shows too. A gateway whose folder is new or a copy holds back all that clients send, until a peer with its own
folder has told it the names, or all peers have. Clients say hello only once, which is why it holds and does not drop. The mark also keeps the names, for a store that is lost or put back alone.

**Cost.** Two restored gateways don't serve while the third is away, until the operator steps in. A new gateway that is alone shows nothing to `watch`.

**Left.** A disk's snapshot keeps inodes, and a backup from an earlier release has no mark. A gateway that was off or cut off during a revocation serves that client until it reaches one that knows: its state is that of a
plant in which nobody was revoked.

**Tests.** `RestoredPair.*`, `NewFolders.*`, `FolderMark.*`. `RestoredPair.KnownIssue*`, `MissedRevocation.KnownIssue*`, `FolderMark.KnownIssue*` and `test_known_issue_a_backup*` show what is left.

**Since.** [Going by a majority](../lists-by-majority.md) closed what was left here, and names the tests that took the place of the expected failures.
