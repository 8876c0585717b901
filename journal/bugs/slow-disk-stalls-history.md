# One slow or cut-off gateway set the pace of all history

**Found by** the storage tester, a model. It is also `cut-off-gateway-stalls-history`.

**Showed.** With one slow disk of three, a minute of six flows took over 30 s. With one gateway cut off, 16 flows took 46 to 71 s. They now take 0.4 and 1.3 s.

**Cause.** The reader waited for every gateway that sent pulses, and forgot at each query that it had given up.

**Fix.** A page that is whole waits 100 ms for the last gateway. One that still owes a reply is asked again only when the others are not enough. One that has been waited for in vain is not waited for again until it answers.

**Cost.** Rows that were never acknowledged, and are only on the slow disk, may be left out, as they are while it is down.

**Tests.** `HistoryTest.AnAnswerThatIsWhole*`, `HistoryTest.AGatewayThatHoldsRequests*`.
