# Whole plans waited for the relay whose death they repaired

**Found** by a model that traced `test_known_issue_the_crash_is_repaired`.

**Cause.** A plan starts when 97% of the devices have confirmed, or 12 s after the last confirmation. Under 34 devices, one dead relay is over 3%. Parts for its children also went through it at first.

**Fix.** `Silences` lists the devices that a neighbour lost 5 s ago, and that have not reported since. A plan does not wait for them, and parts go round them. A device that was complaining is not listed: at first it was, and plans then started without jammed devices, which took one seed of `channels-jammed-later` to 0.79 for valves. The plan that replaces an overtaken urgent one is now urgent too.

**Cost.** A live device that is taken for silent and misses its part is cut off until that is sent again.

**Test.** `PlansAfterFaults.DoNotWaitForADeadRelay`. The crash of a loaded relay is [still open](../mesh-slow-returns.md#what-is-left).
