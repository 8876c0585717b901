# A real gateway with an empty disk called itself whole

- **Found by** the tester of clients' records, a model, who ran the script of [K10](K10-budget-lost-with-disks.md) again after its fix.
- **Showed as** 156 promised misses of 100. One lost disk was enough, if another gateway had been off.
- **Cause.** A disk was whole unless it had no notes at all. A real gateway [names its plant](other-plants-disk-invents-history.md) in a new store before it reads it, and the simulator does not.
  So every story passed, and the fix did nothing in the real program.
- **Fix.** A gateway always writes its custody on its disk, and is whole only on that note's word, at its very first start, or with the rows or notes of an earlier release.
- **The same mistake elsewhere.** A damaged note of custody or of checkpoints read as whole, with nothing in it. So did a new machine that was restarted before it had met a peer.
- **What the fix would have broken.** A first start that fails raises the boot counter, so two of those would have looked like two lost disks, and cost a new plant 2,000 messages.
  A gateway that has never run now makes its store, with that note, before it opens the counter.
- **What failed.** Noting that a peer had been met first took a sync of its own. That drew every simulation anew, and the figures' overload came out at 0.9511, where its test wants under 0.95. It now shares the sync of the boot counts.
- **Cost.** One more sync at a gateway's first start.
- **Test.** `tests/live/test_budgets.py`, on real processes. `Custody.*` now put the plant's note on an empty disk.
