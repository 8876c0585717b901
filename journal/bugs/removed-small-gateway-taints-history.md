# Removing a gateway with a short history left a needless warning

**Found by** the tester of real disks, a model.

**Showed.** History warned of retention, and lacked nothing.

**Cause.** When a store leaves, each gateway takes its peers' trims for its own, since the other copies may have been on that store. It took the leaver's own trims too.

**Fix.** It no longer does.

**Cost.** None.

**Tests.** `Retention.WhatOnlyARemovedGatewayDroppedLeavesNoWarning`.
