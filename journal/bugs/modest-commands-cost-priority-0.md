# The larger ration for modest commands cost a valve of priority 0 its promise

**Found by** the case `refused-commands-starve-valve`, whose seed 4 turned red. [An earlier fix](ration-marks-a-valve-in-a-quiet-plant.md) caused it.

| | seeds of 300 under 0.99 | the valve's misses in a run |
|---|---|---|
| 2101d58 | 2 | 0.45 |
| with that fix | 11 | 0.88 |
| and no larger ration for a valve on trial, which only a gateway knows | 7 | 0.78 |
| and no waiting for it either | 6 | 0.63 |
| **no larger ration beside a strained promise of priority 0** | 1 | 0.44 |

**Cause:** a heavy valve on trial passed for modest, probably at relays, which see only what the gateway's ration has left of it. It then had twice the air until the higher valve ran short of time, and at q = 0.99 a few such moments are a mark.
**Wrong guess:** two of us blamed forwarding by bounds, from 40 seeds. A build from before it had the same misses.
**Cost:** beside a priority 0 that is held up, modest commands have 15% again.
**Tests:** that case, and the last line of `Ration.LeavesModestCommandsWholeBesideAPromiseThatIsOnlyHeldUp`.
