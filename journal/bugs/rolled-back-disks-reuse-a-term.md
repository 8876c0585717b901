# After all disks are rolled back, a restarted valve obeys a replaced controller

- **Found by** the fault swarm. It **is open**.
- **Showed as** a valve that obeys both a paused primary, once that is back, and the standby that replaced it. In the story, that still goes on 30 s later.
- **Cause.** Disks that are rolled back in place [record no loss](../valve-ownership.md#when-every-disk-is-lost), so the standby wins the primary's term again. A restarted valve has only its fence, which is that term's first command.
- **Fix.** None was tried. Gateways could vote on a valve only once they have heard its term since their start.
- **Test.** `KnownIssueThatAreRolledBackAsAValveRestartsLetItObeyAReplacedController`, which is expected to fail.
