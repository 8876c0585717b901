# Trying to break a valve's ownership

The tester was a model that had not written [the ownership](valve-ownership.md). It ran real processes on four cores of a busy machine, and judged by each valve's own log.

## Handovers with default settings

`tools/check_handovers.py` gives two valves the row of Marrowind's, and two Python controllers that keep their own beats. It played 50 of each upset, so each cell is of 100 valves' handovers.

| upset | 779c9f2a: failed safe | cost over one command | longest gap | now: failed safe | cost over one command | median gap | longest gap |
|---|---|---|---|---|---|---|---|
| kill | 44 | | 0.98 s | 0 | | 0.26 s | 0.94 s |
| freeze | 56 | | 1.05 s | 0 | | 0.88 s | 0.99 s |
| planned stop | 46 | 100 | 0.99 s | 0 | 0 | 0.26 s | 0.44 s |
| `take_over` | 0 | 0 | 0.43 s | 0 | 0 | 0.32 s | 0.47 s |
| `send --take-over` | 28 | 100 | 2.76 s | 0 | 0 | 0.25 s | 0.27 s |

In the release, every standby also stepped the valve, and history lacked every fail-safe action. Now none steps it, and each valve's log equals its history.

The longer watchdog is needed only for the unplanned cases: after a freeze the gap is still over the old 810 ms. Alone it would not have been enough. With the old ownership and the new watchdog,
two of six handovers to `send --take-over` still failed safe, and every planned stop cost two commands or more.

On the source of 68730fd0, `tools/check_handovers.py` was run once more with its defaults, on four cores. No valve failed safe, no planned handover cost more than one command, and history equalled the valves' logs.

| upset, 50 of each | median gap | longest |
|---|---|---|
| kill | 0.32 s | 0.49 s |
| freeze | 0.91 s | 0.94 s |
| planned stop | 0.28 s | 0.52 s |
| `take_over` | 0.28 s | 0.47 s |
| `send --take-over` | 0.26 s | 0.50 s |

## Splits and restarts

Each command carried the time at which its controller had taken charge, and those times must never fall in a valve's log. Three controllers and two to five gateways ran with a relay in each link, which could hold its traffic back.

| what was played | first version | final code |
|---|---|---|
| Overlapping faults drawn at random: splits, cut links, kills, stops and freezes of gateways and controllers, empty and old disks, syncs of up to 1.5 s, valves restarted with old `.boot` files, and two takeovers at once | 16 plants, about 1,600 faults | 8 plants, 721 faults |
| The holder is kept in a minority for about 20 s, running or frozen, and another controller takes over. Each valve then restarts twice, mostly with an old or zeroed fence, and the majority is mostly killed, often with a disk lost | 56 splits | 48 splits |

No valve obeyed an earlier controller after a later one. After the faults, each valve had exactly one controller, and its commands were back within about 5 s.

What the tester did find:

- One `send --take-over` in 95 was obeyed but ended `unknown`, and the successor went on from an older value. That was a real bug, and is fixed.
- A restarted valve's fail-safe action could stand too early in history. That was [the tester's own bug](fail-safe-reports.md), and is fixed.
- After a split, `last_confirmed` can be 2 s old, since the later receipts are on the other side. Its age says so.
- A valve whose flash takes 1.5 s to sync gets no command for 3 s after a `take_over`, and fails safe.
- On the final code, 60 of 350 fail-safe actions never reached history. In each case the valve was killed within 10 s, which these runs do far more often than a plant would. History [now warns of those](fail-safe-reports.md#actions-that-a-valve-has-forgotten).
- When a valve, its controller and a majority of the gateways were killed within 0.1 s of each other, history lacked the last two commands. Nothing that knew of them was left.

The script for these faults is not kept. It builds on `tools/handover/bench.py`, and the fault swarm plays most of the same faults in the simulator.
