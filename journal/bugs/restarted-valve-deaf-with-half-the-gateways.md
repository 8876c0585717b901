# With two of four gateways dead, a valve that restarted obeyed nobody

- **Found by** a tester of valves, a model. It was never released.
- **How it showed.** The valve restarted with its `.boot` file intact, and for 40 s obeyed neither a Modbus server nor `send`.
- **Cause.** The guard against a lost fence asked, after every start, for a command from a controller that hears a majority.
- **Fix.** A new takeover needs no voucher. A valve that refuses a term says so, and its controller takes it again.
- **Tried first.** To refuse only a term above the valve's fence. A flash that was restored to a replaced controller's own term then looked intact, and let that one in.
- **Not taken.** To refuse whenever the fence is empty would stop a valve that has never been commanded. To refuse for some seconds would lose commands after every start, and only delay the replaced controller.
- **Cost.** The commands of one round trip.
- **Tests.** `LostFence.AValveThatRestartsEndsTheTerm*` and `Vouching.*`.
