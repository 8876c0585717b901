# A replaced repeater cut off the valves behind it

Found by the mesh tester, a model.

**How it showed.** Two minutes after a repeater was swapped for new hardware, no gateway had a way to the valve behind it, for good, unless a command had been sent meanwhile.

**Cause.** The parent took every hello of the new life, whose boot counter was lower, for an old beacon played again. Offers ride on hellos. Only failed tries ended that, and without a route none was made.

**Fix.** A hello that is sent to one node is sealed for that node's clock, and so can't be old. If it is of another life than the known one, it is believed, whatever its boot counter.

**Cost.** None measured.

**Test.** `ReplacedNeighbour.*`. The story `LostCounters.ARepeaterOffersAValveAgain*` shows the bug only on seeds in which probes do not break the link first.
