# With one wire cut, a working gateway's cell never started

**Found** by a tester, a model that wrote none of the code, at 0.3.0. G1 and G3 reached only G2, and G3's cell carried 0 of 348 messages.

**Cause.** The lowest gateway in each one's own view plans, and only for those that it hears. G3 left it to G2, G2 to G1, and G1 left G3 out. With G1 cut from G2, both planned.

**Fix.** Gateways pass each other's planning messages round a wire that has been silent for 1 s (`PeerWays`). All that any chain of up to six wires joins then have one view. Choosing the best connected gateway as the planner would not have covered a chain of four.

**Cost.** Each status lists the gateways that its sender does not hear. For the first second of a cut, both ends still take each other for dead. Sides that no wire joins still plan for each other's devices.

**Test.** `CutWires.LeaveEveryCellItsPlan`: all 37 patterns that leave four gateways joined, cut at the start and later.
