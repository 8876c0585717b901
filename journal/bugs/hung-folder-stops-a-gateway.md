# A read of the gateway's folder that hangs stops the gateway

**Found by** reading the code. It is N27 of the known bugs, and **is open**.

**Showed.** With a pipe in place of `credential.pem`, which stands for a disk that hangs, the gateway takes no call.

**Cause.** The loop itself reads the credential, the keys, the lists, the revoked clients, the limits and the folder's mark, once a second or more often. The store's own reads and writes are on other threads.

**Fix.** None was tried. Moving `follow_folder` alone would not do, since every link reads the credential through `CredentialFile::current`.
All of them need one thread, whose reads of the keys must not overlap a write, and which must end before `restart` forks.

**Test.** `test_known_issue_it_takes_calls_while_a_read_of_its_folder_hangs`, which is expected to fail.
