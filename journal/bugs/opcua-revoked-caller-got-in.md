# A revoked OPC UA caller got a session, once after each start of the server

- **Found by** a tester, a model.
- **Showed as** 106 values of history that were read 15 s after `--revoke`.
- **Cause.** A caller was let in unless it was known to be revoked, and the server asked only after it had arrived.
- **Fix.** A `Grant` is the caller's own connection to the gateways. Nothing is served until that has been accepted, and each request goes by it.
- **Cost.** A caller with a credential waits for its connection as it first arrives, and gets no session while no gateway answers.
- **Test.** `test_rights.Rights.test_a_caller_that_was_revoked_while_it_was_away_gets_no_session`.
