# A mark was blamed on the lost gateway of another cell

Known from `blame.md`, which had accepted it.

**How it showed.** A valve that died 2 s after a gateway 500 m away was marked `gateway_lost`.

**Cause.** A lost gateway's devices crowd the cells around it, so any mark of a path that began within 10 s was put down to it.

**Fix.** An outage keeps the gateways that its devices have used since. Only flows of those cells are put down to it, and those whose cell is unknown.

**Cost.** A cell that suffers only from its neighbours' interference is marked by its symptom. A coincidence in a cell that took devices in is still blamed on the gateway: nothing tells it from crowding.

**Test.** `Observers.AMarkIsNotBlamedOnTheLostGatewayOfAFarCell`. `blame.md`, under "Facts apart from guesses", has what replaced this fix.
