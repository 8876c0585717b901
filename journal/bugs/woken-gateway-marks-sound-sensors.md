# A gateway that woke from a freeze got sound sensors marked

- **Found by** a model that tried the page on the live pilot.
- **How it showed.** About 12 ms after a gateway woke from a freeze of 15 s, five to nine sensors that had long gone over to other gateways were marked as unheard. The simulator showed it too.
- **Cause.** A flow is marked if its device's gateway can store nothing. That gateway was whichever had last passed on something of the device's. The woken one passed on what its radios had held, and was not ready for a moment.
- **Fix.** The newest message decides, by when it was sent. That also covers a gateway whose disk or wire held messages up. A heartbeat counts only through a gateway that is still pulsing, so the readiness of before the freeze is not believed.
  A hop's warning that is over 2 s old is ignored: it stood from when it came, and so met later misses.
- **Figures.** Marks of admitted flows in the 10 s after the waking, on three seeds of the pilot: 10, 8 and 6 before, and 1, 2 and 0 after.
- **Tests.** `WokenGateway.*`.
