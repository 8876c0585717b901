# An OPC UA caller could take another's subscription, and never resumed after a restart

- **Found by** a tester, a model.
- **Showed as** after the server's restart, a returning client took over the subscription that had its old number, or asked for Republish for ever. A transfer said `Good` and then sent nothing.
- **Cause.** asyncua keeps one table for all sessions, counts numbers from 78, and answers Republish with an empty message.
- **Fix.** Each session has its own table, with numbers from a random start. Republish answers `BadSubscriptionIdInvalid` or `BadMessageNotAvailable`, and a transfer is refused.
- **Cost.** A standby client has to subscribe for itself.
- **Test.** `test_rights.Rights.test_a_caller_without_a_key_gets_neither_a_writers_rights_nor_anothers_subscription`.
