# A lost area stalled OPC UA writes to the others

- **Found by** a tester, a model.
- **Showed as** 3.2 s without readings, and a fail-safe in a sound area, when a caller connected.
- **Cause.** Calls that wait for every area were made in the server's loop, and a connection's requests were served strictly in turn.
- **Fix.** Grants and writers ask on threads of their own. A write waits for no other request, and other requests don't wait for history.
- **Cost.** None.
- **Test.** `test_writes.Areas.test_a_write_does_not_wait_for_its_callers_request_to_a_lost_area`.
