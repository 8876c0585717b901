# Removing a valve's flow ended the Modbus server

Found by the tester of clients and connectors, a model. The fix of the refused write that took its valve later brought it out.

**How it showed.** `apply` removed a valve that had lately been written to, and `punctual modbus` exited with 3: "flow 1 is not in the directory". All other loops lost their writer.

**Cause.** Listeners are told a flow's last news before they are told of the new directory, and `status` already threw for it. Any listener that asks `status` from a notice could meet that.

**Fix.** A removed flow is `closed` to `status`, and `close` does nothing. Telling the directory first would not do: notices of the flow that were already waiting would still follow.

**Test.** `RestoredPlant.AFlowThatIsRemovedIsClosedForWhoeverStillAsks`.
