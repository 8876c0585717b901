# A new repeater did not bring back the devices behind a dead one

**Found** by a tester, a model that wrote none of the code, at 0.3.0. Four of nine such devices stayed silent.

**Cause.** Only the newcomer surveyed. A device that had long been cut off answered none of its calls. Worse, its radio acknowledged the probes, so a link of -82 dBm was reported at -100 dBm.

**Fix.** The device that is cut off keeps searching, and pleads through the newcomer: see [the way back](../mesh-way-back.md). Every probe is answered, and a stray's survey overrules what its neighbours told before.

**Cost.** A device that is cut off calls on every channel about every 10 s.

**Test.** `RejoiningFlow.NewRepeatersTakeThePlacesOfDeadOnes`.
