# A refill gave up rows that fitted once packed

**Found by** a tester, a model.

**Showed.** Two gateways held 2.8 MB of 4.3 MB. Their disks were replaced in turn, each said that it had caught up, and 946 of 8,387 readings were gone.

**Cause.** Repair outran the packer, and its pages counted at their unpacked size. So the log trimmed and declined the oldest. Repair forgot what it had declined only if it saw the room change between two ticks.

**Fix.** Segments that await packing [count for no trim and no refusal](../size-account.md). Near the limit, repair waits for the packer, which now keeps pace with what is written.

**Cost.** The last of a refill goes at the packer's pace.

**Test.** `RealStores.KeepEveryRowWithinTheLimitsAndKeepToThem`.
