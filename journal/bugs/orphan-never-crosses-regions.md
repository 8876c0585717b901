# A relay's death stranded a device whose other way was in the next region

**Found** by a tester, a model that wrote none of the code, at 0.3.0. A device between two cells carried nothing after its parent died.

**Cause.** Patches and whole plans used only a region's own members, and a device with a part was never placed again.

**Fix.** The device pleads, surveys and is placed in any region: see [the way back](../mesh-way-back.md).

**Cost.** It is out for about 11 s, and each level of its subtree for 2 s more.

**Test.** `Orphan.CrossesIntoTheNextRegionWithItsSubtree`.
