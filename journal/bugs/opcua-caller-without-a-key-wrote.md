# A caller without a key moved valves through OPC UA

- **Found by** a tester, a model.
- **Showed as** with `--open-reads`, a channel with the policy None named a writer's public certificate in its header, and its writes went out as that writer's. Writing the test showed a second way: a failed ActivateSession with another session's token left the channel bound to that session.
- **Cause.** asyncua keeps whatever certificate an unsecured channel names, and binds a session before it checks anything. The session took `peer_certificate` as proved.
- **Fix.** `Channel` gives a session its certificate only from an open channel that is signed and encrypted, and compares it before asyncua sees an ActivateSession.
- **Cost.** None.
- **Test.** `test_rights.Rights.test_a_caller_without_a_key_gets_neither_a_writers_rights_nor_anothers_subscription`.
