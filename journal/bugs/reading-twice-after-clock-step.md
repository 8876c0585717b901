# History gave a reading twice after a step of the clocks

Found by the fixer of priorities, a model, in the swarm (`history_order`). The fix in used-serials.md caused it, and receipt-twice-after-clock-step.md has the same for valves. I had taken readings for too rare to matter.

**Cause.** Two rows with one serial and payload count as two readings if their times are over a second apart. A step of most gateways' clocks between two copies made them two rows.

**Fix.** A gateway whose time of day has just stepped says so in the readings that it stores, and those are told apart by their payload alone.

| option | verdict |
|---|---|
| always go by the payload | hides the first readings of a replaced transmitter whose value is steady, which takes no fault at all |
| widen the row's uncertainty over the step | every later query would search that much more of the disk |

**Cost.** A transmitter that is replaced without its boot counter, where either life stored that serial within 5 s of such a step, has one row for two equal values.

**Test.** `UsedSerials.AreNotSeenInOneReadingThatTwoGatewaysHearAcrossAStepOfTheClocks`.
