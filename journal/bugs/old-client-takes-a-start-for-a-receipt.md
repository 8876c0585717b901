# A client of 0.4.0 took a valve's start for a receipt

- **Found by** the tester of [the fix that added such rows](last-confirmed-outlives-a-restart.md), a model.
- **Showed as** a fail-safe event for a valve that stood at a later command, in 3 of 3 runs with a client that had not been rebuilt.
- **Cause.** That client takes every recalled row that is no action for a receipt, and gateways let it in, since the wire's version was the same.
- **Fix.** The wire is version 7. The new air stops the plant at the upgrade anyway, and controllers of 0.4.0 also don't say which commands they have written. A field of their own for starts would have mended only this one case.
- **Test.** None of its own. `test_it_names_a_client_of_another_version` shows that such a client is turned away.
