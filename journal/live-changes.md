# Changing a plant while it runs

## What a change can be admitted on

Devices drop what misses their deadline, so an old promise stands only if the device never hears of the new one. Hence
`apply` watches a flow before it tells anyone. That can't show what a faster pace will do, so it watches again afterwards,
and puts the old flow back at the first mark. Running the planner for each change was rejected on paper: it simulates the
plant's files, and not the plant.

A gateway takes a reading's age from its own copy of the deadline. A device whose setup was not updated yet would have
had wrong sample times, in silence. The deadline is now under the end-to-end tag, so such readings are dropped.

## A new device in the simulated air

The model's tables are laid out for a fixed list of radios. Restarting the air, or dropping every host's link, would take
every radio away for at least the 100 ms of a redial, which is more than a valve's deadline. The new model is built on
another thread, and the server gives it each radio's last settings. Only the frames under way are lost.

## Restarting gateways: handing devices over, which failed

A gateway that was off for 2 s cost the pilot all 3 loops, and Marrowind all 40: the valves of its cell missed 7 to 10
commands running, and their watchdogs fired. The guess was that they only needed warning. Two ways to give it were built.
The first was a few lines that were never committed.

| before the stop | pilot: loops held of 3 | times that a valve missed 3 running | with a second gateway 5 m from each: flows held of 69 |
|---|---|---|---|
| nothing | 0, 0, 0 | 10, 9, 9 | 60, 63, 65, 63 |
| the gateway's rank rises by 1 to 4 a second, for 10 to 60 s | 1 in one run of 18, else 0 | 3 to 16 | 67, 61, 68, 68 |
| it withdraws, and goes on carrying for 3 s (last in `9a62cd4`) | 0, 0, 0 | 11, 8, 8 | 68, 69, 68, 69 |

Each figure is one seed. The guess was wrong for these plants. The next gateway is 3 to 7 hops from those valves, and even
in the second minute after a gateway had gone for good, none of its 3 valves had a promise. The slow rise could make things worse: in
one run the valves' share fell to 0.65, as they moved to long paths while their own gateway still worked.

Where a second gateway is near, the warning does help, and the simplest was the best. It is no guarantee: in 2 of about 40
such runs of the pilot a valve was still marked, once on a weak link to the second gateway and once with commands
dropped for want of a route. Waiting 8 s in place of 3 held 36 of Marrowind's loops against 33, on one seed, but the valves that were lost
had weak links at other times too. A cell with no second gateway went unheard during the wait, so the share fell: 0.905 against 0.933
on Marrowind.

## Restarting gateways: keeping the place

If a cell can't go elsewhere, the gateway must not seem to leave. Three things made a start slow for the mesh. Devices seal
frames for the gateway's epoch, so all were refused until each had heard a beacon. The ways to valves were forgotten. And
links were dialled only every 100 ms. So a stop now saves the first two, and a link that has lasted is dialled again after 2 ms.

How quick it must be was measured first, in the simulator on `marrowind-1000`, seeds 1 to 3, just before `0b95bea`:

| away for | place | loops held of 16 | flows held of 994 |
|---|---|---|---|
| no restart | | 16, 16, 16 | 972, 982, 980 |
| 20 ms | lost | 15, 15, 13 | 918, 931, 900 |
| 20 ms | kept | 16, 16, 16 | 975, 978, 978 |
| 200 ms | kept | 16, 16, 16 | 970, 981, 980 |
| 400 ms | kept | 13, 16, 16 | 970, 970, 970 |
| 1 s | kept | 0, 0, 0 | 569, 532, 557 |
| 2 s | kept, lost | 0 or 1 in both | share 0.929 against 0.915 |
| 4.9 s | kept, lost | 0 or 1 in both | share 0.882 against 0.885 |

So speed alone is not enough, 200 ms is the limit, and a place is worth nothing after a few seconds. Then two ways to
restart were built, and timed live on the pilot:

| | away: new store | with the index of a 16 GiB store |
|---|---|---|
| stop, save the place, start | 17 to 24 ms | 148 to 157 ms |
| a deputy serves while the new program loads | 2 to 3 ms | 6 to 16 ms |

Stop and start alone would have passed every test on a new store, and been at the limit after a week of service. Both are
kept: the deputy ends by the very same stop, so it adds only the fork, and `systemctl restart` gets the first for nothing.

Rejected on paper:

- **A successor with a new process id.** systemd, `punctual run` and a shell would each need their own way to adopt it.
  Letting the old code be the child needs none.
- **Passing sockets.** TLS state can't be passed, and dialling again takes milliseconds. What is left is that a command issued
  in that moment is not sent: the 70 valves of `marrowind-1000` missed about 20 and 30 commands in two runs with a round of
  restarts, and none in a run without.
- **Passing frame counters.** A new block from the boot counter is safe wherever a process is killed. The deputy takes one
  block in advance, and dies if it needs another.
- **Loading the store's index in the background.** Repair, doubt and history would each have needed a further state.

The draining was removed. It needed 3 s before the stop, and a stop can't know whether a start will follow. That costs a plant
with twin gateways something when one is switched off for long: 34 of Marrowind's loops were held with it, and 26 without.

On the pilot, 41 restarts were cut short with SIGKILL at random moments: 16 anywhere in the first 60 ms, and 13 of the
process and 12 of its deputy while both ran. The audit passed.

## Three faults that looked like races

- **A revoked transmitter seemed to be heard,** in one run of a test in many. The key had held. `run --without PT-3` started a
  PT-3 of its own when the name came back, and the two took the radio from each other at every redial. That also kept the old
  one quiet, so the test proved little when it passed.
- **A confirmed change could be lost.** A gateway told clients of a new directory before it had synced it.
- **`punctual send` went unconfirmed for a minute,** once in a few runs of the tests. Starting the small plant 400 times showed it
  stuck for 20 s in 150. Each `send` is a new controller with a new block of serials, and its receipt reached another gateway
  before word of the block did. The next `send` then started below the valve's serial as often as not. A controller that sends
  four commands a second loses only its first ones, so no scenario showed it.

## Details that the manual leaves out

- While any gateway runs, `provision` leaves three kinds of edit for `apply`, and names them: a flow that asks for more, other channels, and adding a gateway or removing one that answers.
  Even with the plant stopped, it and `run` keep a change of gateways at its stage.
- `apply` keeps a row that a controller edits meanwhile. A gateway that was off learns of a change when it returns. `apply --json` lists the settings that wait for a restart as `needs_restart`.
- A flow also gets its old row back if a sensor's controller keeps the old <D, q>, or `apply` is killed. If `apply`'s machine dies, the next `apply` goes on with the trial, and a start of the plant ends it.
- A valve that would be commanded too seldom for its watchdog gets the longer watchdog first, and the rest of the edit once it reports that.

- A second `propose` before `on_directory` is allowed if it amends the first under a higher version.
- Until a sensor has its new file, it is heard only while its deadline is among its flow's last three. A valve fails safe at once if `set_setup` removes its flow.
