# Commands that valves obeyed were missing from history if a controller died with a gateway

**Found** by a tester, a model. Three kills of a controller and one gateway, at full size, lost 24, 11 and 18 commands, and `history` exited with 0. Two known bugs had the same cause: a blackout took the last commands in silence, and a command whose receipt was stored had no issuer.

**Cause.** A controller writes a command's row only with its outcome. Until then only the gateway that carried it knew of it, and only in memory.

**Fix.** That gateway sends a copy to two peers before it gives the command to its mesh, and all three note it on their disks at the next beat. Where the copies can have been lost too, the gateways store a warning for the controller's valves. See [the design](../carried-commands.md).

**Cost.** Two small messages for each command, and up to ten notes a second, which share the readings' syncs on a busy gateway. After a power cut of the whole plant, or a split that cuts a controller off with a gateway, answers about commands warn for 4 s around it, for good.

**Test.** `CarriedCommand.*`.
