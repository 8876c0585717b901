# History showed a command before it was sent

**Found by** a tester, a model.

**Cause:** a gateway dated a carried command by its expiry less D, but a command lives for 4 s at most. With D = 15 s the row was 11 s early, too far from the issuer's own for a query to pair them.
**Fix:** it subtracts the command's life.
**Cost:** none.
**Test:** `History.DatesACarriedCommandByItsSendingHoweverLongItsDeadline`.
