# A valve's lease rests on proof that commands reach it

## The problem

Any heartbeat renewed a valve's lease, and a heartbeat shows only the way up. A gateway offers its planned way down whether or not that works. So nothing tried a slow valve's way down between its commands.

Three open bugs came from that: [a failed antenna kept its valves](bugs/failed-antenna-keeps-its-valves.md), [a deaf valve was marked late](bugs/deaf-slow-valve-stays-admitted.md), and
[a valve was readmitted behind a weak link](bugs/slow-valve-readmitted-behind-weak-link.md). Four special cases had grown around it: a valve's own warning counted as a miss, a slow valve waited four times as long after a weak link,
a valve that had missed waited 45 s for a command, and two misses in a row cancelled that limit. All four are deleted.

## The design

`DownlinkLease` holds a second lease for each valve, beside the one that its signs of life renew. Only a receipt or the answer to an *opening* renews it. An opening travels as a command does, with the same deadline, and moves nothing.

- The first goes as the controller takes the valve. Another goes after 1.1 s without proof, and is retried every 300 ms. So a lease holds three tries.
- The valve answers with a heartbeat that has a verdict of its own. That takes the place of its usual heartbeat, and needs no disk.
- A lost opening restarts a trial, and counts beside a hop's warning. It costs no budget, and an answered one earns nothing.
- For 10 s after a hop's warning, the way is tried every 300 ms, since a hop that is not tried forgets its doubt.
- The planner gives every valve the air of one command in 1.1 s at least.

## Options

| option | verdict |
|---|---|
| Each opening uses a serial, and the valve's next serial confirms it | The first idea. Not built, for four reasons found by reading. A successor ages a window by serials, so an idle valve's real misses would leave it in 37 minutes. An opening that overtook a command would get that command refused. A lost one would hold the next command back. And the valve would write its flash for each block of serials |
| All of a term's openings share its first serial, which no command has | Chosen. A payload of one byte counts them, so their tags differ. An answer does not name its opening, so each is matched with the last one sent |
| An opening every 0.6 s, with no retries | Not built. It takes nearly twice the air for two tries in a lease, and doubles the traffic of a valve that is commanded once a second |
| Openings every 1.1 s, also after a warning | The first version. A valve that is commanded once a second then got none, and lost its longer wait for nothing |
| Count every lost opening against the trial | The first version. A valve that had been off, or had an outdated file, then took 8 s to return. Losses count only while the valve is heard and can read its commands |

## Figures

Simulated, on seeds 1 to 8, against 779c9f2a. Forty valves at 10 s and <500 ms, 0.99> stand between one gateway and a pair of others. The fault begins at 60 s and lasts.

| fault | promised commands lost over 2 s after it | marks | share |
|---|---|---|---|
| The near gateway's antenna is cut | 58, the last after 7.0 s → **0** | 121 → 244 | 0.938 → 0.943 |
| That gateway loses power | 0 → 0 | 11 → 11 | 0.997 → 0.998 |
| A tenth of frames are lost | 0 → 0 | 0 → 0 | 1 → 1 |
| None | 0 → 0 | 0 → 0 | 1 → 1 |

The pilot, with its nine valves slowed likewise, did not show the bug. Its share after a cut went from 0.968 to 0.956, and after a gateway's death from 0.998 to 0.996. Three commands were lost singly, 10 to 115 s after those faults, where none had been.

The story of a failed antenna, whose valves are near the edge of the other gateways' range, still lost a command some 6 s later on 8 seeds of 40. That had [another cause](bugs/failed-antenna-keeps-its-valves.md).

Valves at 250 ms get one opening, as they are taken. With the smaller escrow below and the fix for [a woken gateway](bugs/woken-gateway-marks-sound-sensors.md), `skid` on draws 0 to 7 moved by +0.004 ± 0.003 in share, +0.007 ± 0.005 in priority 0 and +0.01 ± 0.02 in loops.
With the escrow alone beside it, 2 of swarm seeds 1 to 150 failed, both as `not_readmitted`, where the release has 4. No large plant of slow valves was measured.

A second model tried it in 11 simulations and one live run, with periods of 0.5 to 60 s and deadlines of 40 ms to 4 s. It found no broken promise and no needless mark. Deaf valves were back 1 to 12 s sooner.
After an antenna was mended, some slow valves were back 8 to 29 s later, since lost openings now show a trial how long the trouble was. After a valve's restart they were 2 to 4 s later.

## What it can't see

- A link that really is clean for a while looks like one that has been mended.
- An opening is shorter than a command. A path that loses only long frames, or a valve's program that refuses every value, keeps its lease, and is marked by its commands' misses.

## The report

`unnoticed` has two more cases than the audit has. A valve that loses every frame must be marked within 2 s. And after a gateway is cut off, the first commands of valves that stayed admitted are tested together, at one in a million,
since a record does not say which gateway took a command. That finds the bug in all eight of the old release's runs above, and in none of the new. A plant with only two or three slow valves is too small for it.

# A valve's escrow

A successor must assume that every command in its predecessor's escrow was lost. The escrow was two commands in flight at any pace, and 0.3 s of commands more unless the controller was seen to stop.

- **One command, where two can't overlap.** If `min_period_ms` is over D + 1 s, a command has its outcome before the next is due. The command that a program offers as it dies leaves no trace, so one must stay.
  The present pace would not do in place of `min_period_ms`, since an alarm may begin with the very command that is lost. A valve with a budget of 20 now bears 16 crashes, where it bore 8.
- **At most a quarter of the budget for being cut off.** A valve at 20 ms had 18 of its 20 misses in escrow, and now has 7. The price is that its controller marks it sooner when checkpoints are slow.

No miss is given back. Counting budgets at the gateways would end the guessing, but needs another wording of "on time".
