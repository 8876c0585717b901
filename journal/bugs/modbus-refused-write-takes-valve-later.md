# A refused Modbus write took the valve later

Found by the connectors' tester, a model.

**How it showed.** One write was refused with 0A while a controller had the valve. That controller was restarted, the server took charge with nothing to send, and nobody commanded the valve for 16 s.

**Cause.** A write opened the flow to find out whether it could have it, and left it open. An open valve is taken as soon as it is vacant.
The same happened after a `take_over` had ousted the server, and a write that found no route held the valve as well.

**Fix.** `FlowStatus::vacant` says whether opening would take charge, and a write opens only then. The server closes a valve that it loses, and a command that was not sent does not extend its hold.
Opening and closing again was rejected: each refused write would put `closed` in the history of another controller's valve.

**The same in the library.** A `take_over` that no gateway could serve stayed armed, and ousted whoever had the valve when they were back. It now lapses after 2 s, and `punctual send` repeats it while it waits.
A `take_over` by a controller that had been frozen, and still believed that it had the valve, was ignored. It now stands until that controller has listened for 250 ms.

**Cost.** A client that kept writing to a valve without a route opened and closed it each time, which was [a bug of its own](modbus-dead-valve-is-never-marked.md).

**Tests.** `Writes.*`, `Valve.ATakeoverThatCouldNotBeMadeIsNotMadeLater`, `Valve.AControllerThatHasYetToHearThatItWasReplacedCanTakeOver`.
