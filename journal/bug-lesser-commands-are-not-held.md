# A lesser command is dropped though it has time to wait (open)

It came with [the ration](bug-refused-commands-starve-valve.md). Found by the swarm, and shown by a model: on an idle link, just after a command of priority 0, only 15 of a burst of 24 at priority 3 arrived, with D = 4 s. At priority 0 all did.

**Cause.** A node pays for such a command as it queues it, and drops it as `shed` if the ration is spent.

**Not built.** Holding it until the ration has room. Held commands would take places in the queue that the higher priority may need.

**Test.** `BurstOfCommands.KnownIssue*`.
