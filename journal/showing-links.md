# Showing why a link is bad

## The problem

A mark said "the links of X lose too many frames", and the page had one first hop for each device that has a flow. The gateways of the planned mesh
hold every device's neighbours, and the whole plan, but no times, joins or lost links, and no client could ask for any of it.

## Options for getting it out

| option | verdict |
|---|---|
| The whole survey on each request | 2.2 MB and 30 ms of a gateway's thread on Marrowind, each time |
| Every gateway pushes changes in its pulses | Not built. Six copies on Marrowind, and state for each client |
| Revision numbers | Not built. They are one gateway's, so a failover sends and records everything again |
| **The client sends digests, in pages of 64 nodes** | Chosen. A gateway keeps nothing, and a failover repeats only the gateways' own rows |

Processor time of a gateway's answers in the simulator, with encoding, on a busy machine, in `alarm`:

| | pilot | Marrowind |
|---|---|---|
| first sweep | 0.9 ms, 44 kB | 28 to 31 ms, 2.2 MB |
| its longest answer | 0.8 ms | 1.4 ms; 0.54 ms once an answer had at most 16 nodes |
| each later second | 0.15 ms, 1 kB asked | 4.6 to 6.7 ms in 41 answers of at most 0.3 ms; 36 kB asked, 0.4 kB answered |

Nothing more goes on the air. The simulator asks its gateways directly: each message on its wire draws a random delay, so asking there would make
`--record` change the run. Marrowind's 253 MB record has 20 MB of survey, since a survey arrives in up to four parts and each repeats the earlier ones.

Judging all of Marrowind's links took 260 ms, under the page's lock at first, where it would have held up the viewer's readings. It is now outside the
lock. Working out only the best three channels' loss brought it to 145 ms. The pilot's took 2.4 ms.

## Wrong guesses

- **"Only one way" as the immediate dominator,** gateways included, flagged 69 of the pilot's 69 devices: only weak links join its cells. It now
  takes a relay, or a single link to a gateway, and flags 29 of Marrowind's 2,580. Resting on one gateway is a separate figure.
- **That the survey can tell a dead device.** Nobody sends to a dead leaf, so nobody loses it. The controller's marks now make its links stale. The metrics lack that.

## What is missing

Loss is the scheduler's estimate. Senders measure their real tries, but don't report them, and a working link is never measured again. So ten minutes after
a cold start a sound link reads "stale", [unless an admitted flow rests on it](bugs/links-calls-working-links-stale.md).

## Figures from before a fault

A tester, a model, obstructed a sensor by 17 dB, and `links` called its parent link good beside "4 links lost". Only a present mark cast doubt on old figures, and only one of eight causes.
Now a node's figures are also stale if they are older than its last lost link, unless the other end explains that loss: it is marked, or has lost a clearly larger share of its own.
`path_too_slow` and `on_trial` count as marks too. The page uses the same `Diagnosis`.

With 17 dB on each of 20 of the pilot's sensors in turn, from 50 s of 100, the parent link was called good in 16 runs before and in 3 after. Those three lost no link and kept their promises,
so the gateways have no sign of the change. Of the other devices' 1,360 parent links, 7 became stale. Only a report of real traffic's signal would show the rest.

A device now reports a step in its parent's signal: four beacons in a row that are all 8 dB off, to one side. It moves that link's figures on every channel by their mean, and moves them back in the same way.
Just before, 1 of the 20 runs still had a good link, at -78 dBm. It now reads -92 dBm and `weak`, and none is good. It takes four beacons, or about 16 s. A step of under 8 dB, or on another link, is not reported.
Acknowledgements would give more samples, but their power changes with the plan.

## How long it takes

On the live pilot with no controller, `links` takes 5.3 s, of which 0.15 s is work. It listens for 3 s for a controller's marks, and then waits for each sensor's report, since only that shows which links are seen to work.
An answer in 2 s would have to leave out the marks, or call every old link stale. Gateways could instead keep each sensor's last report for a new client, which was not built. The command now says what it waits for.

## Details that the manual leaves out

With no controller running, `links` takes 10 s if a sensor is silent. `joins` is how often a device has started or found a new network. For `stale`, only a flow's way up counts as a use of a link.
The metrics whose names begin with `punctual_device_` describe the same links, and a dead device keeps its last figures there.

| `--json` object | keys |
|---|---|
| device | `device`, `notes`, `trouble`, `plan`, `way`, `only_way`, `only_gateway`, `joins`, `join_age_s`, `report_age_s`, `neighbours`, `usable`, `parent`. If it is named, or with `--channels`, also `noise`, `noise_age_s` and `links` |
| link | `neighbour`, `use`, `state`, `weakness`, `verdict`, `lost_for_s`, `age_s`, `signal_dbm`, `beacons`, `loss`, and in `links` its `channels` |
