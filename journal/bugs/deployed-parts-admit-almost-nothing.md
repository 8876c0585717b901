# A large plant that is started in parts admits almost nothing

- **Found by** a tester, a model. It is **fixed** on a machine that has the cores.
- **Showed as** 0 to 12 of `marrowind-1000`'s 994 flows admitted, and none of Marrowind's, after `punctual air`, `gateway` and `devices`. Devices with their own clocks failed on the local socket too.
- **Causes.** There were five here, and the courier's listing was a sixth. [The journal](../where-the-time-goes-live.md) has the figures.
  1. Each device made its own TLS handshake. The air kept 256 under way and dropped the oldest for each new one, so with 2,580 none finished.
  2. The model's thread served every TLS link.
  3. `punctual devices` ran all devices on one thread, which read all their files at once each second.
  4. A process's devices sent their clock beats in one train, and began to place slots on a first round trip of several milliseconds. Each beat also loaded a table of windows again.
  5. Every order that came late was followed at once by another. The first plan's start made all devices late together, and 186,000 late orders a second then kept them so.
- **Fix.** A process's devices share one link, and the air has room for a handshake with each node. Its socket threads serve TLS. `punctual devices` has a thread for every 200 devices. Beats are spread, and a radio is
  not used until its clock has been read well. A host whose orders keep coming late hears of that later and later.
- **Tests.** `test_the_devices_of_one_process_share_one_link_to_the_air`, `Trunks.*`, `Tls.TurnsNoneOfAnExpectedCrowdAwayAndServesItOnOtherThreads`, `RemoteAir.SlowsAHostWhoseOrdersKeepComingLateUntilOneIsInTime`
  and `RemoteAir.KeepsAHostThatPlacesSlotsFromItsRadioWhileItsClockRestsOnSlowRoundTrips`. The whole start needs 15 idle cores, and has no test.
