# A declared drill joined the real plant

**Found by** a tester of the operator's tools, a model.

**Showed:** a drill with other addresses dialled a gateway that `apply` had added to the real plant. Real history got a false loss, sound devices were marked `boot_counter`, and the drill's revocation was real.
**Cause:** only addresses kept the two apart, and the copy has the real ones in its old `addresses.toml`, in its lists and in its clients' folders.
**Fix:** a drill says so in the TLS handshake. It calls no gateway that does not say the same, and its gateways take no call from one. Removing each source of addresses would have left the next one.
At first a drill could not reach its own gateways on other machines, as a tester found. So `provision` puts the file in their folders too.
**Left:** the air does not tell drills from real parts, so it needs another address.
**Cost:** none for a real plant, whose handshakes are as before.
**Test:** `test_a_drill_does_not_reach_the_real_plant_even_at_its_addresses` and `RestoredState.ThatIsADrill*`.
