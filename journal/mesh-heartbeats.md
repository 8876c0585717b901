# Fewer and shorter heartbeats, and a rank for each

**The problem.** In crowded halls, a few relays beside the gateways shed flows while proofs took 30 to 40% of their bits.
An oracle that carried proofs without air gained 9.8 points there. Every proof also had the first rank, so
[refused sensors could shed priority 0](bugs/heartbeats-of-refused-flows-mark-priority-0.md).

## What changed

| change | why it is right |
|---|---|
| A budget that no heartbeat can save gets the usual ones | At q = 0.998 and 50 ms, a controller allows a calm flow 94 ms of silence. Its ten heartbeats a second could never admit it |
| A budget that outlasts a lease gets the usual ones | At q = 0.97 and 50 ms, a third of the budget was 0.98 s. But three quarters of it, the least with which it is admitted, cover the whole lease |
| A sibling is named only if it can't wait for the next heartbeat | It was named in every one |
| A heartbeat that no lease needs is *extra*, and has its flow's rank | Relays then shed the flow that causes the load |
| On a crowded way, a flow that is not admitted sends extra ones in turns of 8 to 64 s, a fifth of the time | It can't be admitted without them, so they must not stop for good. A gateway tells such a flow its state at once |
| The plan counts each device's heartbeats and siblings | It counted one bare heartbeat, and none for a device that also had a fast flow |
| On the last hop, a relay *clips* the serial of a merged proof or vital reading to 4 bits | The tag covers the whole serial, and the gateway has one guess, as before. The relay needs no key |
| Siblings and reports are packed in bits | A sibling takes 20 or 28, for 24 or 40 |
| A slow sensor repeats a doubt with its path alone | Those repeats were 60% of a hall's reports in the alarm. They now take 5 bytes, for about 25 |
| A vital reading is hurried after 200 ms at a hop | [A lease rests on it](bugs/long-deadline-lets-a-lease-end.md) |

The first change replaces a study's rule, by which an unadmitted flow rested for a minute after any crowding. That flow could never be admitted on a way that stays crowded.

## Each change's own gain

All runs are simulated, with an alarm of 30 s from 50 s on. Figures are points of share, as paired means with standard errors. None of these runs broke a promise.
The twelve halls are of the kind `any`, and are among the harder half of 24. A change of the plan moves one hall by about 4 points, so small gains are within the noise.

| change, on twelve halls | share | priority 0 | receipts and upkeep, % of the air |
|---|---|---|---|
| before | 85.3 | 98.3 | 29.8 |
| fewer heartbeats, and their ranks | +1.5 ± 1.2 | -0.1 ± 0.4 | -5.3 |
| then the plan counts them | +2.1 ± 0.9 | +0.5 ± 0.3 | -0.2 |
| then clipped serials, packed bits, and the stops of extra heartbeats | +0.1 ± 0.5 | +0.3 ± 0.3 | -0.4 |
| then hurried vital readings | -0.4 ± 0.4 | +0.2 ± 0.4 | 0.0 |
| then short repeats of a doubt | +0.3 ± 0.3 | +0.4 ± 0.3 | -0.5 |
| of the first: the budget that can't be saved, by leaving it out | +1.5 ± 1.6 | -0.5 ± 0.6 | -2.6 |
| of the first: the budget that outlasts a lease, likewise | +1.0 ± 1.1 | 0.0 ± 0.6 | -0.7 |

All together they gave +2.8 ± 1.6 there, since a small change of the plan's sizes redrew the halls on the way. Naming fewer siblings was not measured alone, nor were the turns on any of these sites. On two cuts of Marrowind with one radio, all before the plan's change gave +1.8 ± 0.7. Those have no small budgets, so that is clipping and packing.
A heartbeat's siblings fell from 86 bits to 70, and a report's payload from 220 to 196.

| all but the turns, against before | share before | share | priority 0 | loops |
|---|---|---|---|---|
| 12 halls that were not used before | 78.4 | **+7.4 ± 2.3** | +0.6 ± 0.7 | +1.0 ± 3.2 |
| 12 such racks, yards and skids | 90.6 | -0.3 ± 1.1 | -0.4 ± 0.8 | -9.7 ± 5.9 |
| two cuts of Marrowind with one radio, which were used | 42.7 | 49 and 53, for 45 and 41 | -0.6 | +27 |

Earlier builds, with the plan's change, on the draws for tuning:

| sites | share before | share | priority 0 | loops |
|---|---|---|---|---|
| 6 skids | 96.2 | +0.5 ± 0.6 | -0.4 ± 0.3 | +0.6 ± 4.2 |
| 4 yards | 82.8 | +6.8 ± 3.0 | +1.0 ± 1.1 | +5.6 ± 7.2 |
| 4 racks | 93.5 | +0.1 ± 0.7 | -0.1 ± 1.1 | +7.5 ± 8.5 |
| 6 lossy sites | 91.1 | -0.8 ± 2.3 | +1.5 ± 0.7 | -13.7 ± 8.9 |

So halls gain, and no gain is shown for the other small sites. Their loops swing with each new plan, and these runs can't rule out a loss there. Most of the gain with one radio came with new plans, and may be luck.

**Marks.** On 40 seeds of `time_to_mark.py` at three hops, 14 of 528 judged trials were marked late, and 16 of 536 before. The sensor at 250 ms had 93% in time, for 95% before, and its heartbeats have not changed.
A sensor with q = 0.97 and 50 ms can now bear about seven misses fewer in its window before a calm silence marks it (worked out).

## Not kept, or not built

| design | gain on the twelve halls | why not |
|---|---|---|
| A proof is overdue after 250 ms, not 450. The commit is "Take a proof for overdue as soon as its turn has come" | +0.3 ± 0.6, and priority 0 -0.4 ± 0.3 | It went ahead of vital flows' messages sooner, and `device_silent` marks only fell from 233 to 195 |
| One bit for "my other flows have been quiet" | An oracle with free siblings: +1.0 ± 0.4, before they were packed | It would get about 60% of that (worked out). Only the controller sees a device's heartbeats through every gateway, so it would have to keep the chain, and a new one would wait for a whole roll |
| Relays vouch for a subtree, or merge tags on inner hops | not measured | The full hop is the last, where tags are merged already. Vouching would let a relay keep a dead device's lease |

## What stands in the way

After the first three rows above, an oracle that carries all proofs without air still gave +3.7 ± 1.1, and one for reports alone +1.2 ± 0.7.
The rest is one heartbeat a device every 1.35 s, which the notice of 2 s asks for. On the last hop a bare one takes about 31 bits, and 10 more if its serial can't be clipped.
Of the 12 points that these halls still lack, 7 are flows that a full relay sheds, and 5 of those stay with free proofs. With one radio, proofs are about 9% of the last hop's bits.
