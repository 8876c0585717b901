# Deleting the old mesh

Two meshes meant two air formats, six hooks in the carriers for the old one alone, and a quarter of the swarm's seeds spent on routers that were not the default.
35572509 is the last commit that has `unplanned`, `backbone`, `contention`, `mta`, `etx` and `--router`. The deletion took 15,000 lines of source. The pilot's `crash-in-alarm` delivered the same rows, to the byte, before and after.
`mesh/` is still 27,000 lines, against an aim of 12,000.

**What it costs.** The old mesh was better on one channel, on hosts that stall, and after a gateway's return ([the scoreboard](mesh-scoreboard.md)). Those plants now have no other choice than 0.2.0.

## The tests of the ends

Valves, sources, grants and roll calls were tested through a toy radio that only the old mesh could use.

| option | |
|---|---|
| teach the toy radio tables of windows, and run the planned mesh on it | not tried: each test would wait for a survey, and the tests that restart a device would measure the mesh |
| link carriers that take each message across in 2 ms, in the air's format | chosen: 70 tests in 60 ms |

Three tests were about the old mesh itself, and went: a way down within 2 s of a gateway's restart, a frame that waited too long for the channel, and merging again through each old router.
Three expectations follow the planned mesh. A short command is 16 bytes where it was 15. A grant that gives a flow up waits for 16 readings. The next serial may be merged for 5 s.

**The port found a bug.** The planned mesh would put two copies of one reading under a merged tag, and the gateway then drops all of that tag's readings. The old mesh had a guard, and the new packer had none.

## The baselines

`tools/make_figures.py` builds `mta` and `etx` from bb34710. The regression test can't wait for that build, so it holds two figures of that program on the test's own inputs, with seed 1:

| promised messages a second | `etx` | `mta` |
|---|---|---|
| two radios, 4,316 offered | 197 | 201 |
| eight radios, 7,582 offered | 4,212 | 3,487 |

## The swarm

A seed still makes the draws that chose its router, so that old seeds give the same plants and faults. No radio seals a frame any more, so the rule on nonces had nothing to judge. Its planted bug is replaced by one that gives all frames the same tag.
