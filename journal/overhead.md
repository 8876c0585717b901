# Control air

## Problem

Frames with no reading or command should take at most 5% of the air in the alarm. The first version took 14%, and the
first `punctual` router 11%. A receipt is not a message that an application offered, so frames of receipts alone count
against us.

## Upkeep

| design | control air, Marrowind's alarm |
|---|---|
| ration probes, and stop restarting the offers' timer at every change | 7.0% |
| routine reports ride with a reading; offers every 30 s, beacons every 300 s | 6.0% (kept; 6.5% after later changes) |
| a quarter of the probes, rarer beacons, offers every 45 s | 5.6 to 5.8%, with 37 loops held on one seed of two |
| a heartbeat after 1.6 s of silence, not 1.35 | 6.2%: a 4 s flow needs two either way |
| no routine probes, beacons or offers at all, as a bound | 4.8% |

So upkeep alone could not do it. Of the 6.5%, about 2.4 points were receipts, 1.7 heartbeats, 1.0 each beacons and offers,
and 0.4 probes.

## Receipts

A receipt may take until D + 1 s, which is time for two more commands. Means over Marrowind and two generated sites, in
the first 60 s of the alarm:

| design | control air | receipts within D |
|---|---|---|
| each receipt at once | 6.6% | 55% |
| three in one frame, always, and relays hold them longer | 5.4% | 16% |
| and changed routes are passed on at once ([commands.md](commands.md)) | 5.6% | 16% |
| and routine offers every 60 s, heartbeats held like receipts | 4.9% | 16% |
| three in one message of 29 bytes, not 45, and only on a crowded path (kept) | 4.5% | 35% |
| and lost ones are repeated; the rest of the mesh had changed too | 4.9% | 35% |
| and corridors of 20 ranks, not 12 (kept) | 5.1% | 35% |

Over the whole alarm, routine beacons at a quarter of their pace on a crowded path took 4.8% to 4.4% (kept). That puts
them off and saves nothing in the long run, where they take about 0.4%.

The price is late news of a command's outcome. On Marrowind when quiet, with "crowded" meaning a waste over 0, 0.01,
0.025 and 0.05, the receipts within D were 18%, 35%, 41% and 42%, against 59% before. I took 0.02, and 0.01 once frames were shorter ([capacity.md](capacity.md)).

What I had not foreseen is that a lost bundle is three misses running, which marks a young flow. A false bare
acknowledgement loses roughly one frame in 100,000. Sending each bundle twice would undo the gain, and a bundle that repeats
the one before comes too late for two of its three. So the command 750 ms later asks for a repeat, if the controller has
heard nothing. The same bit says that the command has its whole serial.

## Result

`punctual sim` on the whole `alarm` at 8b02eda: 4.5 to 4.7% on Marrowind's seeds 1 to 5. Two new sites took 3.9 to 4.4% in
four runs at cf9a74b. A third of receipts are back within D in the alarm, and 42 to 44% when quiet. The largest parts are
now receipts and heartbeats, at about 1.5 points each.

Before 3df1392, some runs took 5.4 to 7.0%. In the one that I traced, a cell took its living gateway for dead, and the
beacons and offers of rejoining made up the difference. So any such upheaval can still break the target.
