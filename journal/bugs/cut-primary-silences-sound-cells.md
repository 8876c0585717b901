# One cut link of the primary's turned a sound cell off

Found by the tester who checked a record of requests, a model. The fix of `standby-keeps-cut-off-gateway-serving.md` caused it.

**How it showed.** The primary lost its link to one gateway, or to two of three, whose devices reached no other. Neither the standby nor the history got a reading from those cells until the link was back.

**Cause.** A gateway withdrew whether or not its devices had anywhere to go, and even for a controller that could promise nothing.

**Fix.** Only a controller with valves and a majority draws devices away. And withdrawing is a trial. A device that finds a way announces it, and one that has none keeps asking, so the gateway keeps the last word of each in earshot. If more still ask after 5 s than have found a way, it serves again until the wires change.

The same trial tells a partition from a controller that died with two gateways, which look alike on the wire. There it waits 15 s, since a wrong guess takes the cell from the only controller. A gateway that hears no controller while a peer does stays withdrawn, as it always has.

**Not built.** Serving on at a high rank would let each device choose, with no gap, but the mesh takes rank 0 to mean a gateway throughout. Passing readings and commands through a peer is a new protocol. Undoing the first fix would leave valves without commands where they have another way.

**Cost, and what is left.** A cell with no other way loses the readings of the trial, which f5a17a5 stored. Where most of a cell moves, the rest have no gateway until the link is back. A primary without a majority no longer draws devices. Of two controllers that both have valves and a majority, either keeps a gateway serving: otherwise a `punctual send` that is slow to reach one gateway would empty its cell.

**Test.** `CutLink.*` with the mesh, and `Serving.*` without. `Serving.KnownIssue*` shows what is left. On the planned mesh, the two `CutLink` stories that showed it pass.
