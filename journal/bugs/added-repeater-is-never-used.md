# A repeater that a mark asks for can go unused (narrowed)

**Found** by a tester, a model, at 726987eb. Devices at 55 m were marked with the advice to add a repeater, and `apply` added one halfway to each. In the third minute, four devices of nine were still on their direct links, and marked. A restart of the plant cured it in three runs of three. Restarting only the devices helped too, in one run.

**Cause.** A newcomer probed only the neighbours that had answered its first calls. Those that run a plan miss many calls. A stray called more often, but scanned the noise meanwhile, which takes its radio away every 2 ms.
Besides, only a whole plan moved a device whose link half worked, and a large region waits five minutes for that.

**Fix.** After its scan, a late survey beside a plan calls four times on every channel, and probes those that it finds. A patch moves a device whose link fails three tries in ten, if it has a good link to a newcomer.

| tried | seeds of the story that failed |
|---|---|
| more calls, during the scan | 7 of 20 |
| that, and devices without a rank answer | the same 7 |
| more calls, the patch, and a device on a weak link announces itself to a caller | 2 of 30 |
| more calls between the scan and all probes, and the patch | 0 of 40. But each rung of `late-branch` then began later, and half of its seeds failed |
| **more calls after the scan and the first probes, and the patch** | 1 of 40: seed 32, which is not traced |

**Cost.** A late survey beside a plan takes about a second longer. `ALineOfNewcomersIsAdmittedWithinFifteenSeconds` fails on 4 seeds of 40, and failed on 7 of 60 before.

**Tests.** `Rejoining.DevicesOnPoorLinksMoveToNewRepeaters` and `MendPlan.MovesADeviceFromAPoorLinkToANewRepeater`.

**Left.** A tester, a model, still saw it in four live runs of six, with the row before the last. A survey can catch the new link in a fade, and nothing measures it again.
