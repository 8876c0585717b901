# Even loss, probes and full hops

**The problem.** With a tenth of all frames lost, the mesh promised half of its messages, though a prototype with the same plans had 0.96.
Counters on every try showed why. On a third of Marrowind, 55% of the appointments' tries were on spare channels, which the plan does not protect.
Links broke after three failures, which such loss brings every few seconds. Relays that shed sent frames that were 72 to 78% full.

**How it was measured.** A temporary build ran each site to 36 s, and then forked once for each setting, so that all settings had the same plan.
Alarms began at 45 s and lasted 10 to 20 s. Each cell is the mean of one run on each site, in points. **A mean of four sites moves by about 1.5 by chance, and one of eight by 0.7.**
The bound and the planner changed between the tables, so compare only within one. The layouts are those tuned on, but in "On other layouts".

## A link's usual loss

A link learns the share of its tries that are answered, over its last 128 that followed a success. So an outage counts once. Three rules follow from it.

| rule | derivation |
|---|---|
| A link breaks after 3 to 6 failures in a row | the run that its usual loss begins once in 10,000 tries |
| One failure says less of a channel on a lossy link | Bayes' rule, if trouble begins at one try in a hundred |
| A spare channel must seem better by two standard errors | otherwise the unmeasured one always seems best |

`hall`, `yard`, `skid` and a third of Marrowind, each with a tenth lost:

| | share | on time | priority 0 |
|---|---|---|---|
| before | 67.3 | 84.6 | 90.8 |
| those rules, the next section's order, and no shedding for lateness | 74.9 | 91.5 | 93.0 |
| the same, set from power-on. The rows below start from this | 77.7 | 91.5 | 92.5 |
| links break after three | 74.0 | 90.1 | 90.3 |
| the old order in a frame | 71.9 | 89.3 | 91.7 |
| the old choice of channels | 76.6 | 92.0 | 91.5 |
| two standard errors for a spare, not one (kept) | 78.2 | 93.5 | 92.6 |
| no probes at all (a diagnostic) | 79.9 | 93.8 | 95.8 |
| no verdict from the bound (a diagnostic) | 85.4 | 94.1 | 91.8 |

So the choice of channels gains about a point at most, which is less than expected.

## The order in a frame

First go the promised readings whose bound fits this slot, and would not fit a cycle after the backlog has drained. Then go all readings that three failures would make late, whether a bound fits or not.
Heartbeats, receipts and slow readings come next. So a reading that no bound fits takes only room that no promised one needs.

Spare readings first went by deadline too. That gained nothing (77.7 either way), and carried a refused bulk flow further, whose frames kept a valve's relays deaf: 4 seeds of 20 fell under 0.99. They go last again.
The wrong guess was that its retries in windows did the harm. Barring those, or making a relay of commands listen for twice each frame's length, changed nothing.

## Probes

After each lost message a hop was probed in the very next window, where 30 to 50% of the tries succeeded. The test breaks even at 42%, so a sound hop stayed in doubt, warned falsely and spoiled others' frames.
A link with appointments is now probed in those, and in windows only after two failures in a row. Other links' probes prefer good windows, as messages do.

On six lossy sites that alone took the share from 85.1 to 89.1, and priority 0 from 94.3 to 96.4. On an overloaded `skid` it took the share from 30 to 41.
`time_to_mark.py` still passes, with 95 to 100% marked within 2 s. **That is at its limit for sensors at 50 ms and 1 s.** Spacing leaves' probes by a cycle gained no more.

## Full hops

Eight overloaded sites, one of them lossy:

| | share | on time | priority 0 |
|---|---|---|---|
| a hop fills 92% and takes ranks back up to 85%, with no rule for lateness | 63.9 | 75.1 | 87.7 |
| 100% and 93% | 64.0 | 76.8 | 85.7 |
| that, and lateness may take 15% off (40% before) | 66.1 | 76.0 | 88.4 |
| 92% and 85%, with rates averaged over 1.2 s, not 0.4 s | 63.0 | 72.4 | 88.0 |

97% and 90% were tried in the product, since at 93% a model hop took back more than it had room for. Counting on 125% raised what is on time by 3 points, and lowered the share.
On a lossy third of Marrowind with two radios, the rule for lateness had been the collapse: without it, 72% were on time, for 58%.

A hop also learns how much a frame holds from frames that are not full, since one that sheds too much has no others (about 1 point, within the noise).

**Fuller hops showed two faults of priority.**
- A full queue kept every heartbeat and late reading, and dropped valves' receipts. With one radio, priority 0 fell from 1.00 to 0.68. A proof now has a bit that says whether it is vital.
- Flows at the edge of a full relay are marked and readmitted often. Grants told them so five times a second, since the gateway was idle, and spoiled that relay's slots. `priority-inversion` was wrong on 12 seeds of 144. States are now as scarce as at a busy gateway while any flow is shed, and it was wrong on 2 of 72.

**The old shares are back** (92%, 85%, and up to 40% off for lateness). With the new ones `priority-inversion` was still wrong on 8 seeds of 180, and with the old on 2. Taking back only the first two gave 6.
That gives up the gains of this section's table, and part of those under "On other layouts" and at Marrowind's peak. The next thing to try is the milder rule for lateness only on links whose usual loss is high.

## An overload's first second

A third of Marrowind at twice its peak load, for 15 s:

| | share | on time |
|---|---|---|
| classes in turn, and deadlines within a class | 22.4 | 43.0 |
| by rank behind a backlog of 2.5 cycles | 27.5 | 43.3 |
| that, and a flood is believed at its first review | 31.1 | 43.4 |
| by rank behind a backlog of one cycle | 31.7 | 43.3 |

Serving by rank cost the eight steady sites up to 1.6 points. So only messages in a hurry count towards that backlog. A shed source that says so at once gained 0.8, within the noise.

**What stands in the way.** A level takes 0.75 s to reach half of the sources, at a hop every one to four cycles. Meanwhile ranks that are not yet in excess lose 5,000 readings a second at relays.
At 11 ms a reading, that spends the budgets of a fifth of the flows, which then arrive on time and unpromised for 22 s.

Two ways to hurry it lost, on that site and two overloaded halls, where the share was 40.7. Shedding a flood before anything is lost gave 39.6. Telling a lower level in every acknowledgement gave 38.2.

Whole Marrowind with 8 radios, for 20 s of `full-alarm` on seed 8, in one run each:

| offered a second | promised and on time | on time | priority 0 | loops of 40 |
|---|---|---|---|---|
| 48,500 | 39,900 | 43,700 | 0.999 | 30 |
| 95,500 | 28,700 | 41,400 | 0.892 | 9 |

**Both aims are missed:** 45,000 a second, and 90% of the peak at twice the load. It keeps 72%, where 65% was measured before at 85,300 a second. The mesh still carries 95% as much on time, so the gap is in marks and budgets.

## Heartbeats in halls

On `any` 4, proofs were a third of the bits at the gateways. Four in five had their own tag, since a slow flow's serial had not moved. They now merge, which is as safe as for a serial that has risen by one.
With trying eight messages for a frame's last room in place of three, that took its share from 77.6 to 79.8. A sibling now takes three bytes, for four or five. That was not measured alone.

Receipts still repeat their command's payload. On skids they are most of the bits that go up.

## Keeping second appointments alive

The planner's second appointments each sent an empty frame every fourth cycle. That took control from 10.3% of the air to 11.8% on a third of Marrowind.
Where a link has several, each now rests for five cycles, which gives 10.6 to 10.9%. Eight lossy runs had a mean share of 92.2 for 93.0, and one `yard` moves by 4 from seed to seed.

## On other layouts

Twelve layouts that had not been run: four lossy, three overloaded and five of `any`. One build played the old and the new rules for probes, for a full hop and for an overload's onset.

| | share | on time | priority 0 | loops |
|---|---|---|---|---|
| old | 80.9 | 85.9 | 94.8 | 67 |
| new | 82.6 | 87.5 | 96.5 | 73 |

The gain in share is 1.7 ± 0.9. Five layouts lost, by up to 1.6. The five of `any` gained nothing as a group.

A tester, a model, found the fault of the spare readings. Nobody else tried the rest.

## Tried in vain

| | result |
|---|---|
| The news names the first rank that waits, not its class | 57.1 either way on four overloads |
| One tier for all that is in a hurry, by rank | 56.7; it would also break the forwarding rule |
| Ten times as many grants that make a flow spare | 57.0, and 1 point less on time |
| Shedding after 250 ms, not 700 | 56.1 |
| Capacity from the link's usual success | 56.1 for 56.7 |
| A reading takes a window only if one more failure would make it late, as in the prototype | 87.4 for 89.1 on six lossy sites |
| Backoff from windows judged against the usual loss | 89.4 |
| A retry keeps one cycle in hand, not three | 89.9, within the noise |
| Fresh readings before retries that may have arrived | 88.7 |
| Spare readings may take windows | 88.6, and 0.5 more on time |

A retry within an appointment's own slot was not built. The planner gives lossy links more appointments instead.
