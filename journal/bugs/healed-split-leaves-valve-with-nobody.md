# Both controllers let go of a valve as a split heals

**Found by** a tester, a model, at e561e183.

**Showed:** a valve, two gateways of five and the standby were split off, and the standby moved the valve. The primary was restarted on the other side. When the split healed, each lost the valve in turn. It got no command for 2 to 3 s, and its watchdog tripped.
**Cause:** not traced. It depends on which term is the higher, and the tester thinks that it is new since 0.3.0.
**Fix:** none yet.
**Cost:** None.
**Test:** none yet.
