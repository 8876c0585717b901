# A crowd's only relay was over its 128 KiB on most seeds (narrowed)

**Found** when `DeviceMemory.SufficesForSixteenValves*` measured 145,600 bytes after a change that only drew its run anew. The test had passed on its seed by luck.

**Cause.** A probe listed what the relay gives back at a power cut, by the code that had allocated it. No table leaks. The draw decides how many links the plan gives the relay (11 to 36,
at 1.4 KB each), how many parcels wait in it (up to 21 KB), and how far a burst has stretched its valves' lists of receipts (9 to 21 KB). All these lists doubled as they grew, and kept the room.

**Fix.** The plan's lists, the routes, the receipts and the queue of parcels for slots keep no spare room. A parcel keeps none for a route of 40 hops, a window's sizes take a byte each,
and a link gets its meter for lesser commands only when it needs one. No decision of the protocol changes.

| | seeds | over 131,072 bytes at 60 s | most at 60 s | over it at any half second |
|---|---|---|---|---|
| 779c9f2a | 12 | 10 | 152,168 | not measured |
| before the fix | 12 | 2 | 139,736 | 4 |
| with it | 72 | 1 | 134,784 | 2, at most 143,344 |
| with it, once a majority granted each valve | 24 | 0 | 123,272 | 1, at 135,992 |

The second row has other draws than the first, so its gain is luck or the work of other changes. The figures count 4 KB of the simulated application, and leave out the moment in which a plan replaces another.

**Still open.** The one seed gave the relay 36 links while its queue had been full. The tables' capacities still add up to more than 128 KiB, since nothing shares a budget between them.
The next 7 KB would come from links that refer to the plan in place of copying it, which ties their lives together. Beyond that, the scheduler would have to count a relay's memory.
