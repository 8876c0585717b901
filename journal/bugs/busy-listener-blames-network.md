# The marks after a busy listener blamed the wired network

- **Found by** a tester of [the fix of listeners' clocks](clock-stands-still-in-listeners.md), a model. It was never released.
- **Cause.** A stall was a leap of the controller's clock, and a listener's calls of the port now moved that clock in small steps.
- **Fix.** A stall counts from the last time that the controller itself ran, and is noted while the listener is still busy.
- **Cost.** The first reason gives the stall's length so far.
- **Test.** `WiredFaults.NorDoesOneAfterABusyListener*`.
