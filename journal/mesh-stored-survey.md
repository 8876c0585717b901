# The survey on the gateways' disks

**The problem.** When all gateways restart, a new epoch spreads through devices that still run the old plan at about a hop a second. A small plant's survey is over in 1.5 s, so most of a chain missed it.
Those devices were planned from a few lucky beacons: `time-source-loop` had 0.27 on one seed.

| choice | why |
|---|---|
| An old link counts until both its ends have been surveyed again | A fresh report lacks the neighbours that had no time yet, so replacing it whole would make their links look one-way |
| A device is planned only once it has been heard in this epoch | It may be gone, and would be a dead relay in the first plan |
| Its old survey stands in if that has the best link of its first ask | One that has been moved probes anew |
| Pages hold eight nodes, and one is written every 50 ms | No sync gets much longer |
| A device whose plan has led nowhere, with no word from a gateway for 8 s, closes its windows | They cut off the new epoch's announcements |

With these and [the other changes](mesh-gateways-that-return.md), `time-source-loop` has 1 on 20 seeds.

**A wrong guess:** that a remembered device could be placed at once. Its only good parent had often not asked yet, and it got a link of three rungs. It now waits 2.5 s for company.

## Skipping a large plant's survey

An epoch can begin at the end of its survey, so that every device only asks. Marrowind, one run each; times are from the power's return. It had 2,466 flows admitted before.

| | first plan made | starts | admitted at 20 s | 22 s | 34 s | 38 s |
|---|---|---|---|---|---|---|
| with a new survey, as on main | 24.6 s | 35 s | 0 | 0 | 0 | 2,325 |
| without, and planning after 7 s | 8.7 s, for 80% of the devices | 17.6 s | 1,376 | 1,777 | 2,128 | 2,284 |
| without, and waiting for the asks | 12.9 s | 17.6 s | 1,647 | 2,092 | 2,304 | 2,348 |
| the same, and the devices restart too | 12.0 s | 17.6 s | 1,748 | 2,158 | 2,297 | 2,346 |

**It was not kept.** A restart is the only time at which working links are measured again, so a rebuilt plant would keep a wrong survey for good.
The guard was to start again if many asks disagreed with the disk. But after a restart of the devices only a quarter of their asks agreed with a survey that was right, and the guard did not act on that either. It needs a better test of agreement.
