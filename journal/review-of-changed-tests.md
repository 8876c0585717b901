# Review of changed tests

A fault test may change only if it was wrong, and then for one as strict. The reviewer, a model, wrote none of these changes.
It read what was changed or removed in `tests`, `tools/check`, `tools/audit.py` and `src/punctual/swarm` from f5a17a5 to bf9a33b, and the older changes that were known to be looser.

| change | verdict | done |
|---|---|---|
| `tools/audit.py` | Same rules. Only the reading of a plant's files changed | |
| swarm: `unreplicated` where two disks are lost or rows are trimmed | Stricter: the rule was skipped, and now each row is judged. Only new trials trim | |
| swarm: one more outage's charge if a controller stops without its gateways | Looser, and forced by [the escrow](budgets-by-majority.md). Wider than its cause, which the record can't show. It can excuse a late return, never `window` | |
| swarm: what a primary takes over from its standby | Stricter where it was believed, looser after a split. A miss of both controllers is counted twice | not narrowed |
| swarm: `budget_spent` is excused after two lost disks | Looser, and forced by [a fix](bug-absent-standby-trusts-stale-budgets.md), but wider than the manual's limit. Its 2,000 messages count from the last fault, which is generous | only if most disks are lost, with a test |
| swarm: baselines keep heavy flows in their calm runs | Looser for the baselines alone, which shed nothing. Their priority 3 is now judged | |
| swarm, older: no return under lasting loss, nor beside heavy flows of the same priority; a mishap ends a stretch; time for long answers | Right, but for the heavy flows, which is an open issue | |
| swarm, older: four rules are skipped if the controller stops | A gap, and more trials now stop it. The outside check judges `bad_state`, `flicker` and `undecided` across restarts | not narrowed |
| `TheOnlyRelayLoses...` is a rate, and may be promised for a tenth of the fault | Looser. One seed hid [an open bug](bug-K6-attempt-fixed-window.md), now expected to fail. 40 seeds gave 69 to 86 in time. On 4 of 100 the flow also returns for up to 3 s, which `relapsing` allows | floor 60 to 67 |
| `WorseLink`: counted from the first miss, which may come until 88 s | Looser, and right: the promise counts from there, and says nothing of when it comes | |
| `Serving` waits 16 s, not 5 | It was expected to fail, and now binds. The README lists the 15 to 20 s | |
| live tests ignore a stopping controller's own `closed` | As strict: one valve, one state, and only after the signal | |
| `ValveEstimates`, `Wraps`, `Directory`, `History`, `BootCounterFile`, the stores' and lists' tests | As strict or stricter. Their set-up follows the fixes | |
| `needless_doubt` counts a gateway that dropped rows as unfit | Looser, and right: with another away, two can't answer | |
| outside check, older: `pending` after a restart, `unfenced` by tenure, a crash at the end of a repair | Right. The last two also catch more. CI's short run still judges no return and no grant | |
| `LostPasts` has two rounds, not four; a story of a stepped clock was replaced | The rounds are harsher, and four pass too. The old story passes | story put back |
| the figure with eight radios: 0.8 of a baseline | It binds again, but the first release asked for 1.1. Ten seeds gave 0.98 to 1.28, so that aim is missed on four | floor 0.9 |
| the figures' overload is told by the baselines; the chain's contention by a median of five seeds | Right: both show that the load is hard, and the limits on the default router are the same | |
| `CutOff.TheNextReading...` has perfect clocks | Looser, and forced by [a fix](bug-K12a-held-frames.md) for the cuts of 164 s alone | the short cuts drift again |
| `Guard`, `DeafenedSensor`, `Stops` | Stricter, but for a longest wait of 4 ms less, which follows the stamp | |
| three pacing tests (795097d) | They pin no promise, and the first limits fail: the values are 45, 7 and 495 ms | limits at those values |
| a forecast that gets much worse need not mark | **The test was changed to fit [a bug](bug-refuted-forecast-gets-worse.md)** | put back, expected to fail |
| `AReadingThatWaitsBehindAGap...` | Looser for no reason | asks for the state again |
| `ASuccessorAnswersForTheReadings...` loses reading 235 | Right: a gap is now awaited for 1 s, so nothing would wait behind reading 200 | charge of 55, not 51 |
| young flows' 50 marks; a successor's 13 | Looser, and forced by `overpromised` and `window` ([why](status-core.md)) | |
| `miss_rate_test`, `shedding_test` and `strain_test` deleted | `Pool` asks the same of the ledger. `Neck`, `Gate` and `Shedding` cover priorities, loops and return, by their names; they were not compared limit by limit | |

No checker was found to excuse a bug that is fixed.
