# Adding and removing gateways while the plant runs

## The problem

Trying the product as a plant's engineer would showed that a new gateway stopped every loop. So did the removal of a dead
one, although a plant of three has no failure to spare until that is done. `apply` refused both.

The set of gateways decides four things: which sets are majorities (checkpoints, revocations, lists, bids for valves, and
the word that a controller has stopped), which two disks acknowledge a reading, which gateways a history answer needs, and
which cells the mesh plans.

## Options

| option | why not |
|---|---|
| Put the new list in force in one step, as a restart does | Any two majorities overlap, but a controller reads the past from fewer than a majority. From {A, B, C} to {A, B}, a checkpoint on A and C is missed by a reader of B. From three to four, a reader of C and D misses what a stale controller still writes to A and B |
| The same, with the merge that a shorter list already sets off | Every gateway stops vouching until it has merged. A controller then takes its past for unread, and marks each flow with under 2,000 messages. A newcomer that has not been started also costs a plant of three its spare failure, for as long as it takes to carry a folder to a machine |
| A vote only after catching up, and a joint quorum in between | Chosen. Nobody ever stops being whole, so controllers notice nothing |

The first two were rejected from reading the code, and were not built.

## The design

The lists name at most one changing gateway, and its stage. `change/gateway_steps` is a pure function from the lists in
force, the gateways wanted and the gateways' reports to the next stage. `apply` keeps no other state, so it can be killed,
run again or turned round anywhere.

    absent <-> catching up -> joining -> member <-> leaving -> retiring -> released -> absent
                              joining -> leaving               retiring, released -> joining

Call the voters without that gateway V, and with it V+. `core/quorum` counts by V while it is catching up or retiring. In
between, a set must be enough in both V and V+.

## Why it is safe

**Stages don't skip.** While all gateways live, the next one is written only when every other listed gateway reports that it has saved the present
one and told its clients. A controller's proposal is taken only if it has the stage in force, and a state folder from a
backup takes the later stage from the gateways.

**Checkpoints.** Take a change from the voters X to the voters Y, in either direction.

1. A gateway is *fenced* once it has saved the joint lists and sent them to its clients. Links keep their order, so a
   controller that gets a confirmation from a fenced gateway already counts jointly.
2. Each gateway that stays merges the checkpoints of fenced, whole gateways that meet every majority of X and of Y, and
   syncs them. Only then does the joint stage end.
3. A checkpoint that was confirmed by X alone has a majority of X that confirmed it before being fenced. Each merge meets
   that majority, so every gateway that stays has it. Those are a majority of Y, since there are two at least.
4. A checkpoint that was confirmed jointly is on a majority of Y by definition.

So a reader that counts by Y meets every confirmed checkpoint. A controller that still counts by X gets no majority any
more without a fenced gateway, which gives it the newer lists. By induction that holds however many changes it has slept
through. What it read by lists under which it had no majority proves nothing, so it reads again.

**Bids, and a controller's silence.** Two controllers that both have a majority are at most one stage apart, and a joint
majority is one of X and one of Y. So they share a gateway, which is all that those arguments need.

**Seen to stop.** A successor believes that only on a majority by its own lists. The controller itself allows for it as soon
as its closed links are a majority of either V or V+, since the successor may be a stage away.

**Revocations** open each link and are passed on at once, so they come before the answers of a merge, which counts only once
they are saved. `credential --revoke` counts again if the voters have changed while it wrote.

**Readings.** A newcomer's disk acknowledges nothing until it is a member. By then a majority of the others are fenced, which is two
at least, so no reader with older lists can get a whole answer without learning of it. A reader counts a leaver until it is off the lists, so its disk may count
until then. It does while the leaver has a vote. While it retires, it counts only at a gateway that sees fewer than two others work.

The leaver goes once the others have taken all that it and they offered under the new homes. A gateway forgets that it was level whenever it misses a peer, so that
includes the rows of such a time. Then it is [released](bugs/disk-lost-after-removal-taints-history.md): its disk counts for nothing, and all report once more. In all else that stage is like retiring.

**The mesh** needs no argument, since no promise rests on a plan.

## When another gateway dies

At first every step needed every other gateway, and a leaver's disk counted for nothing. One crash then stopped a plant of three, and nothing could undo the change.

No disk that has counted may leave beside a dead gateway, since the two may share a row. So the change ends towards *member*, after which the dead one can be removed:

| from | to | needs | safe because |
|---|---|---|---|
| leaving | member | a majority of V+ | all that was confirmed before or during that stage is on a majority of V+ |
| catching up, retiring | joining | a majority of V, and a whole disk at the gateway | a joint majority is one of V |
| joining | member | a joint majority that has merged | it is a majority of V+ that has every checkpoint, and meets every set that could still read by V |
| catching up | absent | a majority of V | neither its vote nor its disk has counted |

The dead gateway may hold the next stage, if the state folder has been put back since that was written. So each of these steps counts as two, in `steps` and in the version.

I considered recalling a retiring gateway of three without a majority of the two voters. Checkpoints would survive it. But the absent voter may only be cut off, and by its lists it
reads alone, so it would serve a revoked client. That plant delivers, unpromised, until the dead gateway is back or has a new machine.

`StagesAndFaults` plays every stage, in plants of three and four, with the changing gateway or another dead, dead before it has saved the stage, cut off, with a failed or
an empty disk, and with all restarted. Each is then finished and undone. Its first run found [a false loss](bugs/removal-beside-a-lost-disk-warns-for-good.md).

## What went wrong on the way

- The leaver dropped its plan as soon as it saw a layout without itself, and passed on no notice. Its devices then sent
  to nobody for seconds: 1 to 5 of a dozen flows were marked in each of three simulated runs, and the valve in a live one. It now
  serves until the start, and tells its cell. After that no flow was marked on 15 seeds.
- A gateway that had been removed and ran on kept its clients waiting for a quorum, so each history answer took 5 s. Five of
  the first ten runs with faults showed it. A reader now waits only for gateways that may hold a copy.
- A radio group was a gateway's place in the list, so a newcomer after a removal would have shared a running gateway's
  addresses. Places now count those that have left.
- I guessed that a device which needs the leaver would be missing from the next plan. But the scheduler takes any link that
  there is. On one with a planned success of 0.75 the flow was marked in one run of six, so a way counts from 0.8. That
  figure rests on this one case.
- Sound links are not enough. Without one of its gateways, Marrowind-1000 had 959 flows admitted in place of 993, since
  paths grew to as many as 11 hops. So `apply` now watches all flows on the plan without the leaver, and turns round if one
  that was admitted is no longer.

## Measured

In the simulator, with the planned mesh.

| run | result |
|---|---|
| 12 devices; 2 to 10 crashes, pauses, splits, full disks and dead controllers; the wanted set redrawn at random; 240 seeds | no promise broken, no gap in history, two copies of every acknowledged row, and every change finished |
| Checkpoints on A and C alone, and C removed | B has all 12. With the merge taken out it has none |
| Pilot, a fourth gateway, 3 seeds | 8 s, and no flow of 69 marked |
| Pilot, each gateway removed | GW-3 in 3 s with no mark. The others stay, for 10 and 14 devices |
| Marrowind-1000, a further gateway, 1 seed | 21 s. 3 flows were marked in the 130 s from its start, as many as with no change |

## Left open

- Two dead gateways need a stop. With five or more, majorities would allow it, but rows may be on those two alone.
- `apply` finds that the others lack the room for a leaver's flows only by trying, which marks those flows meanwhile.
- The watch before a leaver goes has run only on a plant of four devices.
- A changing gateway has no cell even when another dies, so a device that reaches only those two waits for `apply`.

## Details that the manual leaves out

- During a change, any two sound gateways still deliver. A new gateway counts as one of them only once it is a full member, and one that leaves only until it takes no more rows.
- If the row of a gateway that died during a change is deleted too, that gateway is removed first.
- A client notes the addresses of added gateways in its folder, in `added-gateways.toml`.
