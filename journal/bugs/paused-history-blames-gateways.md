# A `history` that was itself paused said "no gateway answered"

Found by a tester, a model, with a pause of 6 s.

**Cause.** On waking, the reader found its patience spent and every gateway silent, before it had read a socket.

**Fix.** A gap of over a second between its own calls does not count against its patience. For 1.5 s after one, no gateway is taken for dead, and links that closed meanwhile may come back.

**Cost.** Just after a pause, a query can wait 1.5 s longer for a gateway that is really gone.

**Test.** `HistoryTest.APauseOfItsOwnIsNotTheGatewaysSilence`.
