# Two bad Modbus requests did not get their exception

Found by the connectors' tester, a model.

**How it showed.** Function 0x83 was answered without the exception's bit, and a write of 124 registers closed the connection.

**Cause.** libmodbus adds 0x80 to the function code, which wrapped. And the buffer held only a request of legal length.

**Fix.** The bit is cleared first, and the buffer holds any write that a byte count can name. No cost.

**Test.** `test_mistaken_requests_and_forgotten_connections_cost_a_working_client_nothing`.
