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

**That cost is now gone.** Such a row says by how much its date may differ from a copy's: by each step of the last 5 s, at its gateway or at a peer. After a start, the step may be the whole time since the disk's last reading. Rows are one only if their dates agree under one of those shifts. That adds about 10 bytes a shift to the rows of those 5 s.
Two equal readings with one serial still merge if their dates are apart by just such a shift. Nothing on the air tells those from one reading that was heard twice. Tests: `UsedSerials.*`.

## The rest, looked at again (a limit)

A gateway that heard the old reading, and has not restarted, refuses the new one: see `SerialWindow::can_be_from`. The known issue's test enters behind that check.
So on the real programs it takes another gateway or a restart, and a fix within one gateway's life would pass the test and mend nothing. This is from reading. These designs are on paper, and none was built:

| design | why not |
|---|---|
| Rows say how often their gateway's date has gone back | A gateway whose own clock was ahead at its start counts one more than its peers. Each reading that two of them hear would be in history twice |
| A second time that never goes back, and that gateways share | Its origin and value are 16 bytes in every batch. It ends when all gateways are off |
| A row names the batches that its gateway held before the reading was sent, and is a copy of none of them | It never doubles a row. But it misses a gateway that lacks the old row, as in a plant of more than three, and rows would have to name their batches to clients |
| Every gateway refuses serials that it knew before the reading was sent | Peers hear of every 32nd serial, and a disk has only the block |
| Each reading carries its device's life | The only whole fix, since two gateways that have never been in touch have nothing else to go by. It adds to every reading on the air |
