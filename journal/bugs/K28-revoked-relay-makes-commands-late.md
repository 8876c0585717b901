# A revoked device could make commands late for good

**Found by** a model that reviewed the link layer.

**Showed:** a valve that no new hop key reached obeyed held commands a day later. And `apply` called a device removed while the mesh still used its hop key.
**Cause:** only the hop key vouched for a command's age.
**Fix:** a command's seal covers its gateway's hop key and its step of time, and a device whose time is set back begins anew. `apply` waits for the new key. Commands from before it may still be late by up to a second. [The design](../attacks-on-the-air.md) has the options.
**Cost:** `apply` takes some seconds longer after a removal. A command that is in the mesh for over 2 s at a change of key is lost.
**Test:** `LyingRelay.*`, `AfterARevocation.ADeviceThatNoNewKeyReaches*` and `test_a_device_is_not_called_removed_*`.
A tester's script expects `apply --wait 15` to fail while the air is frozen. It succeeds after 12 s, when the gateways start the new key without the devices. The test above gives it less time.
