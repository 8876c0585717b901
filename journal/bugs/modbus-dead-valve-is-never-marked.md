# A dead valve that a PLC wrote to over Modbus was never marked

**Found by** the third tester of clients and connectors, a model. [An earlier fix](modbus-refused-write-takes-valve-later.md) caused it.

**Showed:** the valve stayed `pending` for good, or was said to be heard, and history got 8 rows of status a second.
**Cause:** a command that was not sent never extended the server's hold, so each write opened the flow and closed it again, and no mark fell due. We had seen the opening and closing, and taken it for harmless.
**Fix:** only a lone write gives the valve up when it is not sent. One that follows another within a hold's length holds it.
**Cost:** a server whose client writes to a valve out of reach has that valve, as any controller would.
**Test:** `Writes.ThatGoOnKeepADeadValveOpenSoThatItIsMarked`.
