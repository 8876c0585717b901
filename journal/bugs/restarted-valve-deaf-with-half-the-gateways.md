# With two of four gateways dead, a valve that restarted obeyed nobody

- **Found by** a tester of valves, a model. It was never released.
- **How it showed.** The valve restarted with its `.boot` file intact, and for 40 s obeyed neither a Modbus server nor `send`.
- **Cause.** The guard against a lost fence asked, after every start, for a command from a controller that hears a majority.
- **Fix.** A controller without a majority marks its commands only if the valve has confirmed one of the same term. The valve wrote that term to its flash first, so a marked command above its fence proves that the flash has gone back. Only such a command is refused.
- **Not taken.** To refuse whenever the fence is empty would stop a valve that has never been commanded. To refuse for some seconds would lose commands after every start, and only delay the replaced controller.
- **Left open.** A flash that is restored to the replaced controller's own term looks intact. The valve obeys that controller from behind a partition, until it hears the later one. The same goes for an empty flash and a replaced controller that never had a receipt.
- **Cost.** With a lost flash and no majority, the running controller is refused until there is a majority or a new takeover.
- **Tests.** `LostFence.AValveThatRestartsWithItsFlashNeedsNoMajority` and `Vouching.ANewControllerNeedsNoMajority`. `LostFence.KnownIssueAFlashRestored*` shows what is left.
