# The audit trail showed a takeover by a client that may not take over

- **Found by** a tester, a model.
- **Showed as** a `charge`, and at the heal of a split a `takeover` too.
- **Cause.** A gateway that had missed the vote took the new holder's word for an ousting.
- **Fix.** For a client without that right it records the charge, which is then the same row as the other gateways'.
- **Cost.** None. For a standby that has the right, the gateway can't tell, and still writes a takeover.
- **Test.** `Audit.AStandbysChargeIsNoTakeoverToAGatewayThatMissedTheVote`, and `KnownIssueSuchAChargeIsAlsoShownAsATakeoverIfTheStandbyHasThatRight`.
