# The plan on the gateways' disks

**The problem.** When all gateways lost power they drew a new epoch, and surveyed and planned again, although every device still ran the old plan. The pilot carried nothing for 5 to 11 s, and Marrowind for 35 s.
The outside check's rule `stalled` allows 3 s.

## The design

| what a gateway lacks | where it comes from |
|---|---|
| Layout and parts | Its disk, in pages of eight nodes. The layout's page has a digest of the parts in force, so a set that is torn or half written is not used |
| The hop key | The same page, under a pad from the gateway's own key, since stores are copied for backups |
| The devices' challenges | Those pages. Confirmations are written lazily, and parts in force are taken as held |
| Network time | A device's answer to a call, which must carry a statement under that hop key. So it is neither a recording nor a revoked device's word |
| That time's rate | The disk. Two answers within a second would give it only to 100 ppm |

Only a majority that has restarted together asks. A lone gateway's devices may have gone on to a later plan with the others. If nobody answers in 0.7 s, the cold start follows as before.

**Not built:** taking the time from the wall clock, which would outlast any outage. It is good to milliseconds at best, and a jump spreads through running devices at a hop a second, as a new epoch does.

## Figures

The pilot, simulated, one seed. The promised share is that of the 30 s from the power's return.

| gateways off for | before | now |
|---|---|---|
| 0.3 s | 0.654 | 0.972 |
| 2 s | 0.685 | 0.944. 79% are on time in the first second, and all from then on |
| 20 s | 0.663 | 0.850 |
| 50 s | 0.625 | 0.834. Orphans now answer a gateway that they know |
| 100 s | 0.646 | 0.787 |

After a long outage most of the rest is flows on trial, whose hops still warn of the frames that they lost.

## What went wrong

A story's valve failed safe a second time on 4 seeds of 30, just after its commands had begun again.

- **The first guess** was that pleas from the outage were answered, and cost the valve its plan. They are now ignored for 4 s, but the rate did not move.
- **The cause:** a relay that has just taken a command acknowledges with news of the way *down*. So its valve never heard that the way up was open again, believed the old news for 4 s, and closed its windows as a stranded device.
  Counting news of the way down as such word left 2 seeds of 60, since most acknowledgements have no body at all. A relay whose way has reopened now says so in each of them for 1.5 s, which left none of 80.

**A quick return can be too quick.** In `time-source-loop`, the first relays lose power 3 s after the gateways are back. The mesh used to be still forming then. Now flows had just been admitted, and a further outage spent the valves' budgets:
23 of 122 seeds were wrong, against one in 40. So after a blackout the controller promises nothing for 4 s, which is about what the mesh takes to be whole. Messages are carried meanwhile. That leaves 3 seeds of 100.
The figures above were taken before this wait, which costs up to 0.09 of those 30 s. Relays that fail 5 s after the return would cost as much as before it.

## The trial

A second model tried nine cases on the pilot, after the change had landed: cuts of 0.3 to 30 s, staggered returns, an empty disk, a cut just after a standby plan or a patch, a third of the devices off too, and two cuts running.
No promise broke. From 66 to 87% were on time in the first 2 s, and all flows were back by 8 s. With one gateway away for good, nothing flowed for 2 s, of which the wait for that peer is one.

## Limits

- If every disk is older than the plan that the devices run, the gateways resume the wrong one. With all three of the pilot's disks set back by 30 s, patches and new plans mended that in 40 s. The fault model allows one such disk.
- A restart of the gateways no longer brings a new survey. That takes a restart of the devices too. So a poor survey now outlasts a blackout.
  In one of 185 seeds of `time-source-loop`, links kept breaking for the last 200 s, and the share was 0.51 and the valves' 0.12. Network time was sound. The survey of the first restart, taken while the first relays were off, is the likely cause; that was not shown.

## The poor plan had another cause

The guess above was wrong: the survey was sound. In a traced seed, the gateways began a new epoch while the first relays were off. The far devices were heard at -101 dBm, and became a region of their own on that link.
The relays then joined the other region, and no plan of a region can use another's devices. Borders were drawn anew only once half of the devices had come late. It is a fifth now.
With only that restart, 7 of 300 seeds had a share or a share on time under 0.98, and now 2 have. Both of those have over 0.99 on time.
