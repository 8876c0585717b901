# Keeping a gateway's turns short

**Problem.** One loop serves a gateway's radios, its wires and the mesh's management. The simulator charges nothing for computing, so work that grew with the plant went unseen. Live, Marrowind's gateways ran 10 to 300 ms late after a restart, and a late loop loses more parts of plans, which makes more work.

**Method.** `sim::TurnWatcher` brackets each call into a gateway. A scratch program used it to time each turn and to sample its stack, in a cold start of Marrowind followed by a power dip of half its devices. The machine was busy and its caches were shared, so the times are two or three times a quiet machine's. They are single runs, and only their ratios count.

## What was found, and what each change gained

| work on the loop | before | change | after |
|---|---|---|---|
| listing deliveries, once a cycle while devices ask | every waiting device's way, with a walk for each hop | only the devices whose holdings changed. New plans take slices of 64 steps | one way for each ask |
| `LinkHealth::on_report` | 25% of all gateway time in the dip | lost links are indexed by reporter | 1.6% |
| `is_crowded`, for each plea | 10% | it stops counting at its limit, and nodes are found by index | under 1% |
| `next_step`, at each review | 258 turns over 1.5 ms by 61 s, the longest 22 ms | only the branches that are asked about are walked | 8 by 62 s, the longest 3 ms |
| `progress_of`, at each review while a plan is delivered | 2.7 s in all, the longest 33 ms | each parent is looked up once | 0.9 s, the longest 11 ms |
| issuing a standby plan | 83 ms | its parts are thinned out in the planning job | 25 ms |
| ordering a patch | 33 to 89 ms | flags by address in place of sets | 11 ms, but the dip's own still took 62 ms |
| annexing a cell | two digests of a region's flows for each device | two for each region | not timed |

On `marrowind-1000`, in the 8 s after such a dip, 1,056 turns made more allocations than the plant has devices. Now 20 do. `GatewayTurns.FewGrowWithThePlantAfterAPowerDipOfHalfOfIt` counts them, and `DeliveryWork` holds a slice to the same work at 200 devices as at 5,000.

## The decisions are the same

All but the slices leave the simulator's records the same to the byte: two scenarios of the pilot, and `marrowind-1000` with the dip and a gateway's death. With endless slices, so does the new list of deliveries. That works because a delivery depends only on the plans, the ready gateways, the regions that have started, and its own device's holdings.

One thing can differ in a longer run: a link that has been trusted again for 7 minutes is now forgotten up to a second later.

## What failed

- **Slices that the simulator can't see.** Other work of the same instant runs between two slices, which moves a few events by a microsecond. Holding the data plane back until the last slice made one of two pilot runs identical, and was dropped: live, it would delay the very work that slices are for.
- **Slices of 256 steps.** The live driver runs a wake-up that is due after every event, so a slice must be shorter than the time between two frames, or their queue grows.
- **Making the review wait for the last slice.** On a slow loop, peers would miss its status and take it for dead. It waits 5 ms at most.

## What stands in the way

These still handle a whole region or plant in one turn. All but the last two are the first gateway's alone.

| work | when | Marrowind, on the busy machine |
|---|---|---|
| `progress_of` | each review, while a whole plan is being delivered | 2 to 11 ms |
| copying the survey into an order | once for each plan or patch | 11 to 15 ms, and once 52 ms. Most of it is the copy |
| discounting lost links in it | once for each patch | 62 ms, with half of the plant off |
| sealing and sending a whole plan | once for each plan | 6 to 25 ms |
| decoding and merging it | the same, at each gateway | 3 to 9 ms |
| a new client's lists and checkpoints | once for each link | 2 to 3 ms |

To move the ordering and sealing to the job's thread, the survey and the plans would have to be shared and immutable, and the worker would need a second lane, since a standby plan holds the present one for seconds. The first needs a count for each subtree that confirmations keep up to date.
