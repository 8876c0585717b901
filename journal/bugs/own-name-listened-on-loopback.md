# A gateway that was addressed by its machine's name listened only on loopback

- **Found by** the operator's tester, a model.
- **Showed as** a gateway that clients had as `lost`, with no trouble reported.
- **Cause.** Debian's installer gives the machine's name the address 127.0.1.1, and the gateway listened at the name's first address. So did the air.
- **Fix.** `HostAddresses::to_listen_on` takes that placeholder for all of the machine's IPv4 addresses. Both listeners need TLS. Metrics, which have no authentication, keep to what the name says.
- **Cost.** None.
- **Test.** `test_own_name.OwnName`.
