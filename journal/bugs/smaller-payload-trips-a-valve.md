# A smaller `payload_bytes` stopped a valve

**Found by** a tester, a model, on the programs of 726987eb.

**Showed:** `apply` exited with 0, and the valve failed safe until its file was copied.
**Cause:** the valve refused a size that its file lacked. That was its only guard before commands were sealed with their meaning.
**Fix:** a valve whose row names values or units takes any size that holds them, and its program gets the size of its own file. A row that names none may stand for any bytes, so there the size is still the only sign of a change; `apply` names such a flow.
**Cost:** None.
**Test:** `ResizedCommand.*`, `InstrumentColumns.AResizedValve*`.
