# An OPC UA caller read on after its authority was retired

- **Found by** a tester, a model.
- **Showed as** readings, a new session and history, 45 s after `renew authority --stolen` and `--revoke`.
- **Cause.** A grant ended only when a gateway said so, and no gateway speaks to such a connection.
- **Fix.** A grant lapses once the server's own connection has had a working gateway for 10 s in an area where the caller's has none.
- **Cost.** A caller whose folder no longer leads to the gateways loses its session.
- **Test.** `test_rights.Rights.test_a_caller_that_no_gateway_accepts_any_more_is_shut_out`.
