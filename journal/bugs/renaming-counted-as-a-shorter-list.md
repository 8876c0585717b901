# Renaming a gateway refused every flow, and one that came back vouched for too much

- **Found by** the testers of the operator's tools and of the record, both models. It came with [the merge after a departure](removed-gateway-takes-the-budget.md).
- **Showed as** every flow refused for 2,000 messages, after one of four gateways was renamed while another was off, or one of two was renamed and renamed back.
  And as 156 promised misses of 100, when a gateway came back with its own disk in the place of its stand-in.
- **Cause.** Every departure was taken to shorten the list, so majorities were counted for one gateway too many. And a disk's note said that it was whole, though majorities had confirmed checkpoints while it was on no list.
- **Fix.** The lists' past says how often another took a gateway's place. Such a departure needs no merge: the newcomer is not whole until it has copied enough peers, so any whole gateways that meet the new majorities meet the old.
  A gateway notes how often it has left, and is no longer whole when the lists say more.
- **Not taken.** To let the gateways work the old length out from who says that it is new. One that comes back under a former name looks just like a replaced machine.
- **Cost.** One more field in the lists' past, and one more note.
- **Tests.** `RenamingOneOf*`.
