# A valve that lost power at a takeover obeyed the fenced controller

Found by the record's tester, a model.

**How it showed.** Killed as it carried out the successor's first command, it then took 58 commands of the old controller.

**Cause.** The fence was written after the hand-over, without a sync, and errors were swallowed.

**Fix.** It is written in place and synced first. Then the clock is read again and the deadline checked. If the write fails, the command is dropped. A damaged file stops the device; an empty one, which earlier releases could leave, counts as none. The write once in 16,000 commands of one controller stays after the hand-over, and may fail: it fences nobody. `read_fence` and `write_fence` keep their defaults, so that users' classes build.

**Cost.** A new controller's first command waits for a sync, and on a slow disk is lost. Each `punctual send` is a new controller. A valve whose flash has failed obeys no new one. A deleted file, or a `BootCounter` that keeps no fence, still forgets it.

**Test.** `Commands.OfANewController*`, `Commands.ASlowFlash*`, `BootCounterFile.*Fence*`. `BootCounterFile.KnownIssue*` for a deleted file, and `LostFence.KnownIssue*` for a counter that keeps none, are expected to fail.

**Since.** [The fence has moved into the boot counter](../fences-with-the-boot-count.md), and both expected failures are plain tests.
