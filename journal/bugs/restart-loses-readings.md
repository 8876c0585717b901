# A planned restart of 3 ms lost up to six promised readings

- **Found by** the tester of the record, a model.
- **How it showed.** In 26 of 28 runs of `punctual restart`, a sensor at 50 ms lost three to six readings in a row.
- **Cause.** The new process placed its receive windows by one round trip to its radios, made while it was busy opening its links. Those trips took 0.8 to 17 ms, where 0.2 ms is usual. The windows were off by half of that until the next beat, 100 ms later.
- **Wrong guess.** That the radio acknowledged frames which neither process took. It is off while no host is attached.
- **Fix.** A new link's beats start 1 ms apart, and each gap is half as long again.
- **Cost.** About ten more beats for each new link to the radios. A valve may still miss one command.
- **Test.** `RemoteAir.MendsItsClockSoonerThanABeatsPeriodAfterASlowFirstRoundTrip`.
