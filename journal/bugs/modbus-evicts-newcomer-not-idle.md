# A full Modbus server dropped its newest connection

**Found by** a tester, a model, on the programs of 0.3.0.

**Showed:** beside 63 idle connections, a client that opens two never got in.
**Cause:** a connection with no request yet counted as the longest silent.
**Fix:** for its first 2 s it counts as 10 s silent, so it outlasts idle connections and still gives way to working ones.
**Cost:** 64 connections within 2 s can push out a client that polls less often than every 10 s.
**Test:** `test_a_full_server_drops_idle_connections_before_new_ones`.
