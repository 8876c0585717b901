# Two restored gateways lost both copies in silence

**Found by** the operator tester, a model.

**Showed:** `possible_losses` was 0, and history exited 0 without 139 of 247 readings.
**Cause:** [neither had a doubt](restored-gateway-has-no-doubt.md).
**Fix:** both are unconfirmed until the third is back, and can't confirm each other. Both then doubt, and the loss goes on record. See [the design](../trusting-a-disk.md).
**Test:** `TwoFolders.ThatLackTheSameRowsAreNeverCalledWhole`, in three orders of starting.
