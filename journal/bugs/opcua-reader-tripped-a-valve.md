# An OPC UA reader's trend tripped another caller's valve

- **Found by** a tester, a model.
- **Showed as** 19 refused writes and a fail-safe, during one HistoryRead of 48 nodes.
- **Cause.** One loop decoded, served and encoded every request, and the writer's connection counted as hung meanwhile.
- **Fix.** Sockets and writes have a thread of their own. History is encoded where it is fetched, and one answer has 100,000 values at most. See [the design](../writes-through-bridges.md).
- **Cost.** A request for over 20 nodes gets shorter pages.
- **Test.** `test_writes.Writes.test_writes_go_on_while_a_reader_keeps_the_server_busy`.
