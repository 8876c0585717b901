# The ration got a valve of priority 3 marked in a quiet plant

**Closed.** This was a fault of the mesh that [has been deleted](../deleting-the-old-mesh.md). The rest of this page is from before that.

Found by the links' tester, a model.

**How it showed.** Nine devices send 127 messages a second, with no fault. A valve of priority 3 behind a relay, with 32 bytes every 50 ms, was marked on most seeds, and on 1 of 20 before the ration. Its reason named interference.

**Cause.** Priority 3 asks for about 17% of the time there, and had 15%. A valve of priority 2 now and then waited 30 ms at its gateway, with 110 ms still left. That counted as strain, and once in 20 s is enough to keep a strain up.
So a ninth of the valve's commands were dropped, which failed it and gave nobody much.

**Fix.** Commands that ask for at most 30% get it, unless a higher message has had under 30 ms left at that node in the last 1 to 3 s. Those that ask for more would be marked anyway, and still get 15%.
The reason for a `missing` valve below priority 0 names the ration. It can't say whether that was the cause, since no relay tells of its drops.

| | seeds with a share under 0.96 | others' share beside heavy priority 3: 300 plants; 150 with three priorities |
|---|---|---|
| before | 6 of 10 | 0.989; 0.980 |
| 35 ms more before a command is held up | 4 of 10 | |
| held up only with under 70 ms left | 4 of 10 | |
| 30% for all | 0 of 20 | 0.965 on 60 with three priorities, against 0.985 |
| [waiting](lesser-commands-are-not-held.md) alone, my first guess | 11 of 20 | 0.987 |
| and 30% for those that ask for at most 23% | 5 of 30 | 0.985; 0.984 |
| or at most 30%, unless a higher one was short of time in up to 20 s | 7 of 30 | 0.985; 0.979 |
| **the same, in up to 3 s** | 3 of 30 | 0.987; 0.981 |

The last column varies by about 0.004 by chance. Leaving lesser commands their vigils until something is strained did not help this plant, and made more of the drawn ones fail (8 of 100 against 4).

**Left.** While a higher promise really is short of time, a node can't tell whether the lesser commands are to blame or a weak link is. They give way, and are marked if they need over 15%.
That plant still loses the valve for a while on about one simulated seed in ten, and did in one live run of four (two of four before). That run was not traced.

**Tests.** `Ration.LeavesModestCommandsWholeBesideAPromiseThatIsOnlyHeldUp`, and `Reason.ForMissesNamesTheRationOnlyIfTheValveCanHaveOne`.
`RationInAQuietPlant.test_known_issue*` in `tests/cases/test_known_seeds.py` shows what is left, and is expected to fail. Two valves on a line both have a share of 1 at one priority, and the lesser has 0.38 once they are ranked.
