# Live headroom showed too little load for relays beyond a repeater

Known from the manual, and shown by a model.

**Cause.** The page adds up loads along the first hops that flows state. A repeater has no flow, so every way ended there, and the rest counted as room.

**Fix.** What goes on from the end of a way is "untraced", and may pass any device that is not behind that end. If the flow's hops show that only the hop to a gateway is missing, it passes no relay.
The page shows a range of loads and the room at its top, or "room unknown" if only the bottom has any. It also says that a busy relay may be missing from the list.

**Not built.** The true load needs repeaters to report their parents, which is a new message on the air.

**Cost.** In a plant with much traffic behind distant repeaters, every other relay shows less room than it has.

**Tests.** `Load.WhatGoesOnFromARepeater*`, and `test_a_relay_has_no_room_that_a_repeater_may_use*` in a browser. The first replaces an expected failure that asked for the true load, which can't be known.
