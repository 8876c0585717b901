# Changing a plan while flows run

**The problem.** A plan's start was fixed when it was issued. A second plan reached about 15 devices a second, so half of a large region missed the start, and the region collapsed ([mesh-managing-plans.md](mesh-managing-plans.md)).
All figures are single runs, and the rest of the mesh changed between tables.

## The start

Parts go without a start, and a node keeps several. Once 97% of the devices and their relays have confirmed, the gateways send a notice of 12 bytes: edition, start, and a tag under the hop key.

| how the notice spreads | result |
|---|---|
| In acknowledgements | Not built. A long one reaches only nodes that send, and a leaf may be silent for a second |
| In beacons alone | Not built. A node sends one every 4.2 s |
| One parcel down each link of the running plan | Up to 683 devices all had it by a start 1.4 s later. But on `hall` 1 in the alarm, with 0.8 s, 86 of 448 never switched, and 0.6 of messages were on time for the rest of the run |
| **That, and then in every beacon for 17 s** | Chosen. All 448 switched, and 0.92 were on time. That run also had the fix of the orphans' list in [mesh-standby-plans.md](mesh-standby-plans.md) |

A node that lacks the named part asks, and gives up its old plan once a link breaks. The first plan uses the same notice, which removed the estimate of delivery time.

## Why delivery was slow

The courier offered more than the gateway's windows could take. After 15 cycles the pieces contended, which spoiled slots and more pieces.

| `marrowind-1000`, 2 radios, calm | 97% hold it after | parts sent twice | on time, worst stretch |
|---|---|---|---|
| 30% of the gateway's radios | 14 s | 125 | 0.958 (2 s) |
| 8%, and 3% of each neighbour, with pieces cut to the way's windows | over 11 s | 19 | 0.990 (5 s) |
| 4% | about 22 s, from its rate | 13 | 0.998 (5 s) |
| 8 radios, 8% | 6 s | 13 | 1.000 (5 s) |

With two radios, under half of the first hops have a window that takes a full piece without pre-empting an appointment. With eight, 97% do. So a way that pre-empts gets a third of the pace.
Three gateways in one `hall` at 8% each took valves from 1.0 to 0.92, so a region's gateways share one allowance: 0.996, and 42 s for the plan.
The pace also falls twentyfold as a gateway fills. **With two radios, delivery is still slow and not free.** It needs slots of its own, or an appointment that can be turned round.

## Clocks

A node listens to the beacons of the next hops in every part that it holds, and an unhurried change waits two beacon periods. Over 97% of new links between devices then had a clock at the switch, with a mean doubt of about 2 ms.

## Wrong guesses

- **That any node may follow a notice in a beacon.** Devices of other regions took themselves to lack a part. An overheard notice now counts only for a node that holds the edition.
- **That a stall means that the rest are dead.** A plan started with 2 of 12 devices. It now starts early only if it carries as many as the plan in force.
- **That a red story after the planner's death was the changeover's.** The survivors kept following the dead source of time, and their trees parted at 4 ppm.
