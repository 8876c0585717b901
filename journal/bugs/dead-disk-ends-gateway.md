# A disk on which `stat` failed ended its gateway

**Found by** the storage tester, a model.

**Showed.** The gateway exited 3 with "filesystem error: status".

**Cause.** `read_folder_mark`, which runs each second, called `exists` outside its `try`. The other calls of that second, for revocations, limits, lists and keys, catch their errors.

**Fix.** The call is inside the `try`.

**Cost.** None.

**Tests.** `test_it_serves_on_while_its_folder_cannot_be_looked_at` in `test_failed_disk.py`.
