# A drill raised the real plant's boot counts

- **Found by** a tester, a model.
- **Showed as** 4 to 7 misses charged to each real sensor at its next restart.
- **Cause.** The boot counts' record was written without asking `record_to_write`.
- **Fix.** It asks, as every other record does.
- **Cost.** None.
- **Test.** `CopiedState.ThatIsADrillLeavesTheRealBootCountsAlone`.
