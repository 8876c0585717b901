# Modbus refused a `double` valve's own `max`

**Found by** two testers, both models, on the programs of 0.3.0.

**Showed:** a write of 99.9 got exception 04, and the saturated loop failed safe.
**Cause:** the register's float was widened to 99.9000015.
**Fix:** a float that is written stands for its shortest decimal, unless it could be a 32-bit integer.
**Cost:** None.
**Test:** `UserMap.AFloatRegisterReachesTheLimitsOfADouble`.
