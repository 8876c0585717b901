# A renewal tripped an OPC UA writer's valve

- **Found by** a tester, a model.
- **Showed as** a fail-safe at each of five renewals, with a watchdog of 500 ms.
- **Cause.** Writers were kept by their credentials' digests, so a renewed one had to take its valves anew.
- **Fix.** They are kept by the holders' names and rights. Their links follow a renewed file by themselves.
- **Cost.** None.
- **Test.** `test_rights.Rights.test_a_writer_keeps_its_valve_through_a_renewal`.
