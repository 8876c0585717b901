# A failing disk killed its gateway at the next 65,536th frame

Found by the storage tester, a model.

**How it showed.** The gateway rode the fault out on its peers' disks, and then exited, or froze for as long as the disk did.

**Cause.** Each block of frame counters was synced to the boot counter on the loop's thread, just before its use.

**Fix.** `ReservedBootCounter` keeps the stored count 64 blocks ahead, from another thread, and tries again each second. A planned stop gives the rest back, so that the next start keeps its place.

Past the reserve there were two choices: stop, or go on. It goes on. The stored count is then like one from a backup, which the peers' record already puts right, and a serving gateway with a dead disk has two peers with working ones. A unicast nonce also holds the receiver's clock, and a broadcast's a random uptime.

**Cost.** A crash skips up to 64 counts of 2^24. A planned restart waits until the disk takes the write. A device still syncs on its loop, and stops if that fails: no peer can vouch for its count.

**Played again** on 1f756eb5, on three cores of a busy host. The tester's script waited for the counter's file to change, which no longer happens, so it waited 173 s from the fault instead, and looked for gaps in all of that time.
The gateway passed about 86,000 commands in each run, and never exited. The gaps of an earlier replay did not come back. The flows that were marked were no more than in the control; their marks were not traced.

| its syncs | longest time without a reading (limit: 0.35 s) | flows marked |
|---|---|---|
| fail | 0.1 s | 3 |
| hang | 0.2 s | 10 |
| take 500 ms | 0.1 s | 0 |
| are sound | 0.1 s | 11 |

**Test.** `ReservedCount.*`.
