# `watch` exited 0 with its output lost

Found by the connectors' tester, a model.

**How it showed.** On a full disk it wrote nothing and said nothing.

**Cause.** A failed flush was ignored, and had emptied the buffer before the last one.

**Fix.** It stops at the first failure, with status 3. Every command also checks the stream's error at its end.

**Cost.** The stand-in `controller` stops likewise.

**Test.** `test_full_disk.py`.
