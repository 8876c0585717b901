# Confirmed commands vanished from history when a controller and a gateway died together

**Found by** a tester, a model.

**Cause:** the row that stands in for a killed controller's was only in the memory of the gateway that carried the command. The client was given the receipt, and discarded it.
**Fix:** a receipt that is over 2 s old and has no other row becomes a `confirmed` command with no issuer. Storing every command as it is carried was dropped, since it adds a third row to each.
**Cost:** such a row is dated by the hand-over. A command that left no receipt still has no row.
**Test:** `HistoryTest.ACommandWhoseIssuerLeftNoRowHasTheGatewaysRow`.
