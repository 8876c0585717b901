# The first command after a takeover lost its receipt

**Found** by a tester, a model. `send --take-over` from a controller at 50 ms moved the valve and said `unknown`, in 15 of 17 plants. The gateway counted `bad_tag` drops.

**Cause.** That command is in doubt, so the valve repeated its last second's receipts, which were of the old term. The gateway placed their low bits in the new term, their merged tag failed, and the new receipt went with their frame.

**Fix.** The valve repeats only receipts of its present term. On a crowded path, up to two that it still holds of the old term go as before, and could do the same. That was not seen.

**Cost.** An ousted controller's lost receipts are not repeated. No gateway could have read them.

**Test.** `CrowdedReceipts.OfAnEarlierTermAreNotRepeatedBesideTheNextControllersFirst`.
