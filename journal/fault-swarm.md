# The fault swarm

## Problem

The audit sees one controller's record and the disks at the end. It can't see whether two disks had synced before a hand-over,
a second controller, history or nonces, and hand-written scenarios hold only the faults that someone thought of.

## Choices

**Checkers at the boundaries.** They tap frames, syncs and the applications' rows, and know a message by its payload alone. So they
share nothing with the protocol but the decoder of a stored entry.

**Few kinds of fault in each trial, close together.** Half the faults begin between 0.1 ms and 3 s after another begins or ends.

**Planted bugs as changed copies of one source file.** A switch in the product was written first and removed. Patch files go stale
with any nearby edit, and need a second build. Wrappers at the ports would have tested a lying disk rather than a wrong gateway.
Replacing one expression at build time costs one compile and one link. It broke within ten minutes when its line was reworded,
which its test reported. Seed 1 caught all four.

## What it and the stories found

| found by | fault | outcome |
|---|---|---|
| 8 of the first 100 seeds | `silent`: lost readings were placed too late | [status-rules.md](status-rules.md) |
| 11 of the next 700 | valves stuck for good. In those traced, one try time of a second, which was idle time after a busy channel, made `mta` drop every command, so the link was never measured again | fixed |
| a story | a frame that was jammed and replayed 400 ms later was handed over late | frames carry the receiver's uptime; about 25 ms remain |
| a story | a sensor never delivered again once its 32-bit boot counter had wrapped | 64 bits |
| a story | a 1 Hz flow stayed admitted for 19 s on links that lost 85% of frames | below |
| 1 of 2,000 seeds | two disks lost while one time of day was 85 s behind: history was called whole | fixed; see below |
| 2 of 2,000 | a reading took more than 24 hops, and its sample time was outside its uncertainty | fixed |
| 3 of 2,000 | `silent`: a miss, a reading on time, and then an alarm that was lost whole | a good slice counts only once it is accounted for; 2,536 flows held in the alarm against 2,527 |
| `measure_failover` | 5% of a dead gateway's flows were back in 5 s | see docs/testing.md |

For the weak links, a device now keeps one failure rate over all its upward tries. On `marrowind-1000`'s `full-alarm`, seeds 1 and 2:

| | marked after | promised share | flows held |
|---|---|---|---|
| each link's own estimate | 19 s | 0.9905, 0.9889 | 962, 967 |
| one rate, and a verdict after 0.9 s (kept) | 2.3 s | 0.9899, 0.9872 | 966, 962 |
| one rate, and a verdict at once | 2.05 s | 0.9854, 0.9860 | 946, 962 |

## Checks that were changed after they failed

Five checks were loosened after they failed. Each was then judged again, against the promises alone, and not by its author.

| first check | loosened to | verdict | now |
|---|---|---|---|
| `window` for every flow | not for a flow over its declared rate | Partly wrong. No controller can know of an excess that it can't hear. But the excuse also covered valves, whole runs and healthy paths, and it hid a real fault: the device dropped the excess at once and said so 100 to 300 ms later, in a report that a newer reading could overrule | The device reports first, and carries 16 excess readings. Only a sensor's excess in the first 2 s is left out. Two stories allow none, one of them at q = 0.999 |
| `stuck` after 15 s | 60 s | Wrong. The only time that is promised for a return is 60 s | 60 s |
| `stuck` for shed flows too | they were only counted | Right, unless the plant is overloaded anyway: degraded flows must return by themselves | They fail, unless the trial without its faults also ends with as important a flow shed. **Some seeds fail it** |
| every flow's history at the end | about 24 flows' | Right. Only asking all at once was wrong: a controller takes 64 queries at a time | Every flow's, in turn |
| sample times after a jammed frame | not checked | Right. Rows were up to 9 ms outside their stated uncertainty | A frame that is plainly late is charged the drift allowance too, and the check is back |
| five restarts: admitted again within 70 s | by 160 s | Wrong. The controller must charge two outages, which leaves 26 of 100 misses, and a flow may return only with budget for another | By 142 s, when the last miss leaves the window. A second story has budget left, and must be back in 60 s |

The restored check found a fault at once. After an overload a node stayed wary, with a far lower limit for priority 3, for as long as
it wasted over 0.15, which a busy cell does in ordinary times. From 20 s after the overload it now takes 0.23. That mended five of seven
failing seeds. With seed 1, `marrowind-1000`'s share went from 0.766 to 0.771 in `herd`, and from 0.420 to 0.431 in `full-alarm` with
two radios a gateway. Gateway beacons every 10 s were tried against the congestion below, and did not end it.

The seeds that still fail `stuck` are of three kinds, as far as they were traced. A relay whose table of 4 to 8 is full of needed entries ignores a valve's offer,
and the valve can't know: the radio acknowledged it. A plant near its capacity sheds a flow again, long after it had returned. And
a crowded plant stays congested on the longer paths that a fault moved it to.

## The last broken promises

| failure | cause | fix |
|---|---|---|
| `silent`, a mark 90 ms late | A long outage left the estimated times 260 ms out. The gap from the last estimate to the next real reading, 741 ms, was taken for the pace, which put two lost readings in one slice. The first guess, that the estimates were late, was wrong: they were early | Losses at a pace that the flow never declared count as out of step, where a plain majority decides |
| `silent`, a valve | A command's own sending ended its flow's trial, so the record showed it as promised and the controller did not | Commands of that instant are promised |
| `overpromised`, 8 of 29 | A restarted controller had the budget, but not the record of misses | Checkpoints carry it |
| a class split by an alarm (by reasoning) | The guard watched the whole class | It also watches the worst 2,000 messages' worth. On and off gave the same share and flows held in three runs of `marrowind-1000`'s `alarm` |
| two old disks and wrong clocks (by reasoning) | A loss needed two spans of time to overlap | It needs only that two gateways wait for each other |

## A worse path within 2 s

The controller waited a second for a bad verdict to change back, though a sensor had already waited 0.9 s and does not take a verdict
back within a second. Flows held of 1,000 in `marrowind-1000`'s `alarm`; any change at all moves a run by about 4:

| | seeds 1, 2, 3 | stories |
|---|---|---|
| before | 973, 974, not run | three fail |
| half the evidence if it comes within 2 s, and a shorter wait | 972, 974, 974 | not run |
| and reports to get more tries, with a verdict at once after three dozen failures | 969, 969, 964 | pass |
| the same, judged as if the channel were idle | 967, 971, 957 | pass |
| reports, but the verdict waits its 0.9 s | 970, 974, 977 | one is readmitted for 0.7 s |
| and the longer record holds a verdict more firmly (kept) | 972, 976, 977 | pass |

A fade fails three dozen tries as easily as a bad link does: only time tells them apart. Halving the evidence at any pace, on an earlier
mesh, held 3 to 6 fewer. The relay story is one sample: three readings share a frame, so 2 s are about 13 frames, and one time in 16 at
most one of them is lost.

## History that may be incomplete

One in five answers says that it may be incomplete, though only one trial in eleven loses two disks. Two gateways that were off at
once can't tell that their disks are not old, and say so for good. That is safe, but such an answer checks only order and content.

## A second look at the replaced checks

A review of the three replacements, by reading only, found each original wrong but none of the replacements as strict as
the promises allow.

| check | what it let through | now |
|---|---|---|
| a sensor over its rate | the first 2 s of excess were excused even on a healthy path, and again for each alarm | excused only while another fault holds, and only until the controller is handed some of the excess |
| `stuck` | a flow that is marked for good but gets one message through; any number of shed flows, if the calm run sheds one as important; slow flows, and trials with an early fault | `not_readmitted` is added, and needs no messages before the faults. Shed flows are excused up to the calm runs' count |
| five restarts | about 10 s of needless marking, and overcharging for a restart | back by 133 s, and charged no more than could have missed. The product failed both, with 139.8 s and 74 misses against 66, and was fixed |

The first form of `not_readmitted` failed 12 of 160 seeds, and in 10 it asked for what no correct controller could do. Its count of the
budget now allows for four things. A lost reading next to a mark may have been sent on either side of it. A paused controller was last
told that its flows are admitted, so by the promises' words all that it slept through was promised. One miss left is no budget for a flow
whose news takes longer than one period. And a standby spends a budget where the record does not show it.
Later seeds added a fifth: a command whose own sending causes a mark was promised.

It then passed the 40 seeds among the tests. With the next changes to the controller it failed two of them, and both are faults of the
product: in 25 the wait against chatter outlasts the 60 s, and in 30 a valve stays on a worse path after a restart. It is held back from
those tests until the product passes it, and the swarm itself still fails for it.

The tighter rule on excess found a broken `window` at once (seed 464): the controller had been handed readings at 86 ms, and still
reckoned its unseen misses at the declared 100 ms.

## What the failover measure counted

It was judged against the aim by someone who had not written it, and was wrong in both directions.

| first measure | fault | now |
|---|---|---|
| a path: admitted for half the time in one run without the gateway | it counted flows that no system holds at a given instant, and a controller could pass by admitting less | q on time in two of three such runs |
| budget: the controller's own cause | overcharging took a flow out of the count | the measure's own count |
| the gateway's flows: by the last 5 s | slow flows were left out | by their last messages |
| replication: batches given up after 3 s | a reading that was late for waiting on the dead gateway passed | any wait for other than two living disks |
| one seed | 2 flows counted in `herd`. `crash-in-alarm` passed with seed 1, at 21 of 22, and fails with others | five seeds together |

Two stricter tests of a path were tried, and left almost nothing to count: held throughout in all three runs (1 of 126 flows), and q on
time over the three together (36). Taking any stay longer than those before the death as a miss in replication blamed the gateways for
the one sync in 1,000 that takes 20 ms.

## A third look: `not_readmitted` and the failover measure

Both were read against the promises by someone who had written neither, at 368c0bc. The counts are from a copy that printed why
each flow was let off, on swarm seeds 1 to 40. Of their 1,504 flows, 1,128 are back in time, 179 have no budget, 70 are not judged,
126 have no path by the calm runs or are excused as shed, and one fails (seed 30).

| allowance | verdict |
|---|---|
| lost readings beside a mark are charged up to a whole outage at the fastest rate | Right. They have no time stamps, and could all have been an alarm's |
| one more miss at each end of a mark; a command that causes its own mark; the reserve for another outage | Right |
| a restart costs the known misses and then a whole outage, for each restart, even while the flow is marked | Looser than it need be: it counts the same 2 s twice, and nothing is promised during a mark. Charging the larger of the two, once for each admission, changed no flow's verdict in the 40 seeds |
| a paused controller may count all that it slept through | Right, but inexact both ways. It also covers the rest of that gap, after the controller has woken and marked. And it is too little if the sensor restarts during the pause |
| a valve that a standby holds, and a primary's own `budget_spent` beside a standby (54 flows) | Looser. The controller is believed, and nothing checks that the standby has admitted the valve. It needs the standby's marks in the record |
| a flow that was ever opened or closed is left out (16 flows) | Looser, for one that is open at the end |
| a path: held with ease in three calm runs | Looser. It lets off the marginal flows, which is fair, but also any that the controller needlessly marks when calm. The failover measure's test of a path ignores marks |
| `--tolerate not_readmitted` in the tests | Honest, since it prints each failure and excuses no other kind, but not strict. One seed of 40 needs it, and all 40 could fail unnoticed. Those tests say nothing about returning; the stories do |
| `--linger` | Right as a way to tell late from never. It is off unless asked for, no test uses it, and the calm runs keep their length. It moves the 60 s of `stuck` too, so a count made with it is no result of the swarm. The replay command that is printed leaves it out |

So `not_readmitted` is a sound alarm, and a pass is weaker than "all that have budget left are back within 60 s".

| `measure_failover` | verdict |
|---|---|
| admitted at the instant 5 s after the death; no flow to judge is a failure | Right |
| a feasible path: q on time in two of three runs without the gateway | Fair, but narrow, and it depends on the router. It keeps 39 of 129 flows in the pilot's `crash-in-alarm`, and 14 of 84 in `herd`. Quote the share of all beside it: 121 of 129, and 45 of 84 |
| a flow without budget is left out only if it is not back | It favours a pass, but no flow was without budget in any of 305 runs |
| a message that expires while two living disks sync is counted apart | Looser than the aim's words, by which it missed in replication. The death is not shown to be the cause. It was 7 of 33,587 in `crash-in-alarm`, and 175 of 655,800 in `herd` |
| a message is heard when its gateway first sends a copy | A wait before that is not seen, unless the batch is given up |
| its runs are not audited, and their ledger's failures are not read | A gap: a controller that never marked would score 100%. The ledger had no failure in those runs, and `tests/sim` audits one seed of each scenario |

## Charges that no controller can avoid

Of ten seeds that ended `budget_spent`, most were the product's fault ([status-rules.md](status-rules.md#small-budgets)). In five cases the
check asked for too much. Each change was made by the author of the controller's fixes, and has a test in `tests/swarm`.

| seed | the check assumed | why that can't be asked | now |
|---|---|---|---|
| 1148 | a paused controller counts the readings that it slept through | if the sensor restarts meanwhile, no serial says how many it sent before, and all were promised | then the time until it wakes may be charged at the fastest rate. A protocol that told the sensor's uptime, or a controller that searched history, could often charge less |
| 1608 | a gap costs its known misses or one outage, whichever is more | a heartbeat renews the lease, so the readings lost before it come on top of 2 s of silence, in which an alarm may have begun | misses more than 2 s before the mark are added to the outage |
| 3076 | a gap costs an outage at the declared rate at most | the count shows that the sensor broke its rate, but not whether before the mark or after | at the rate of any alarm that overlaps the gap |
| 3362 | a primary inherits from a standby only after its own restart | a standby that holds a valve keeps the sensors' budgets too, and a primary that was cut off from the start is its successor | it is believed if the standby had commanded a valve before the primary first admitted the sensor |
| 248, 1496 | a valve with six misses left can stay admitted for 10 s | with six receipts on their way it must be marked, for it can't know that they will come | a return counts if it ends in such a mark, every awaited command was on time, and a whole budget would have covered them |

Seeds 2,001 to 3,500, and 2,500 more that were cut short after their last fault, found what the first 2,000 had not:

| failure | cause | fix |
|---|---|---|
| `window` twice, `silent` once | a sensor over its rate | [status-rules.md](status-rules.md#sensors-over-their-rate) |
| `window`, in a later run | a sensor that never bursts restarted, and its first reading came 50 ms after its last | every sensor is allowed one such reading, and needs two misses left |
| `window`, in a third | a standby took a valve before it had heard of the primary's last 15 misses. The primary took it back, and replaced its window with the standby's | it merges the two |
| `unfenced` | a primary woke from a pause and sent before it had heard the standby's claim. The valve had restarted, and forgotten its fence | it listens for 250 ms first, and a checkpoint of a later term ends its own |
| `silent`, by seed 7's new luck | a valve at 20 ms has a command exactly 980 ms after another. By the controller's clock that began a slice, and by the true time it ended one | slices allow for drift |

A valve that restarts still can't fence a controller that a partition keeps from hearing its rival, until that rival's next command arrives.

## A fourth look: the changes since 3eec6a6

Judged at 1264188 by someone who had written none of them. A copy of the checker gave the old verdict beside the new, and said which
allowance had let each flow off. On seeds 1 to 400 the two agree: the five allowances above changed no verdict, and the one flow that fails
without its faults too was excused as shed before.

| planted in the product | seeds | seeds that fail, old and new | flows, old and new |
|---|---|---|---|
| a shed flow never returns | 1 to 16 | 3, 3 | 10, 10 |
| after two marks a flow waits 100 s | 1 to 17 | 7, 7 | 53, 53 |
| a controller never takes a valve that another has had | 1 to 40 | 6, 5 | 34, 23 |

| change | was the old check wrong? | as strict? What it lets through |
|---|---|---|
| the faults are blamed only if 20 calm runs all pass | In what it blamed: with no faults it failed 10 seeds of 1,000. But nine of those were needless `budget_spent` marks, a real fault of the product, which was found that way and fixed | **No.** A fault that also strikes a share p of calm runs is reported with chance (1 - p)^20, so 12% at p = 0.1, where it was 73%. **Withdrawn** |
| the same for `stuck` | Not shown, unless the flow is shed or the load has changed | It was looser. Now only a trial that ends under the standby gets the excuse, by three calm runs |
| no excuse by the count of shed flows; no `--tolerate` | `--tolerate` was too loose | Stricter in the tests. But a plant could end with more shed than any calm run has, so the count is back |
| calm runs under the standby | Yes. The standby's load is not the faults' doing | It was looser. The primary's own valves were not judged (3 trials of 400). And the product's `other_controller` chose the calm runs, even in a trial with no standby, which hid the 11 flows above. Both are mended, with a test |
| a sensor restarts while the controller sleeps | Yes | Wider than its reason. The restart may be anywhere in the gap, and the flow may have been marked before the pause |
| misses over 2 s before a mark are added to the outage | Yes | Yes. It is still capped by what was really lost |
| a gap is charged at the sensor's real rate | Yes | Only a sensor that broke its rate in that gap can be overcharged |
| a primary that starts late is believed | Yes | Looser. Its `budget_spent` has no bound at all, as after a restart beside a standby |
| a valve's return may end in a forced mark | Yes | Nearly. The return may be very short, and slow receipts may be the product's own doing |
| a gap with no loss or restart costs nothing | | The same result as before |
| `measure_failover` reads the ledger; two more stories | | Stricter. No story's limit, timing or seed changed |
| outside: `while_closed` | Yes. What was promised before the closing is owed | It believes the library's `sent_after`, so a reading sent just after the closing may pass. `late` bounds that by D |
| outside: `wrong_cause` | Yes. Only a reason is promised within 2 s, and a cause is refreshed later | A wrong cause passes for 2.25 s after the mark, or for a whole outage if the flow was already marked. Both rules were new, so nothing that was checked before is lost |

After the withdrawal (df53972) the check was read again. It is that of 3eec6a6, with the five allowances and the mended calm runs under the standby.
At 44e8da7 it catches the three planted bugs in 2, 7 and 6 of those seeds, the last with all 34 flows. A pass means that the faults left no flow behind that three calm runs
hold. It says nothing of flows that are marked needlessly in one of those.

## What kept flows from returning

From 38 failing seeds in 2,000 to 6, and then 8. Each step moved the luck, so the counts are good to about their square root.

| found by | cause | seeds that fail, of 1,000 |
|---|---|---|
| | at 3eec6a6 | 19 |
| logging who calls a gateway gone | that news circled for 15 to 30 s after its return. Also dead routes, and small budgets | 9 |
| an alarm 40 s after a fault, on a two-gateway site: 0.64 against 0.91 | full tables had evicted the broken links to gateways, whose beacons are minutes apart ([collapse.md](collapse.md)) | |
| counting frames by kind, with faults and without | a third more tries for commands. That was the check's fault: the standby commands all valves at one instant, and calm runs lacked that load | 5 |
| a flow that five more minutes did not bring back | an idle link kept its bad name ([bounds.md](bounds.md)) | 3 |

I also ran the trials with their faults removed, and 10 of 1,000 failed. I took that for a flaw of the check, and made it excuse whatever also
fails in one of 20 calm runs. The review above showed that nine of the ten were a real fault, which that excuse would have hidden, so it was withdrawn.

The next change of behaviour (459fc97) made it eight, of which five were the same. They have no common cure: three wait on a baseline's bound, and the others on a budget or on
a path at its edge. I first wrote that seed 581 returns after 12 minutes. It had returned only because the run's commands had stopped. At a89f855 seed 1240 took 8 minutes, for its window to age. With `--linger 600`, seed 1240 also fails
`history_unanswered`. The likely cause is that the last questions come every 200 ms, whatever the length of the history; I did not trace it.

## Two faults that new luck turned up

The packed frames and the changes to shedding drew 2,000 new trials from the same seeds. Both faults were old.

| seed at fb8eb8b | failure | cause | cure |
|---|---|---|---|
| 1448 | `silent`, at D = 3 s | heartbeats had told of three lost readings. But a later reading was waiting behind that gap, and nothing was counted until its wait ended, 0.7 s after the mark was due | such news is used while readings wait. And whatever the reason, a flow whose messages are not settled within 2 s + D is marked |
| 468 | `stuck`, with no fault but an alarm | a link with no failure and a constant time had a hoped chance just over 1, so a negative variance, and a bound that was not a number. The controller rejected the gateway's report of it and closed the link, once a second. Each time cost about 30 ms of that gateway's readings, and one 1 Hz flow was in step with it | the chance is capped, and the encoder sends the nearest time that the decoder accepts |

The second would have cost any plant with such a link 3% of a gateway's messages, all of them counted and none silently. It showed only because one flow lost every reading.

## 18,000 fresh seeds

Seeds 2,001 to 20,000 were then run on 24 machines. 58 failed: 55 only for a flow that was late or `stuck`, and three for a rule of the audit, each on a valve.

| seed | failure | cause | cure |
|---|---|---|---|
| 12248 | `overpromised` | 34 of a burst of 50 commands missed, and the flow was closed before any was counted. No mark could follow | closing marks a flow whose open promises could break that rule |
| 10334 | `window` | every gateway was lost, 15 promised commands missed, and both controllers died before they could save that. The successor charged four | a valve is marked at four open promises while no gateway answers, and a fast one's checkpoint charges 350 ms of commands |
| 19705 | `window` | both gateways lost their disks, the second at the instant that the controller died | none. Nothing was left that knew of the misses, which [promises.md](../docs/promises.md#limits) has as a limit |

For 10334 I first had the successor charge a whole outage at the valve's fastest rate. Then a plain restart of the controller took the whole budget of a valve that may burst, and seed 34 failed.

With both cures, seeds 20,001 to 40,000 break no rule of the audit. 105 have a late or stuck flow, which is 5 in 1,000 where there were 3. Of the first 2,000 seeds, three now
fail for the larger charge on a fast valve after a restart. I left the checker's allowance as it was. The 14 stuck flows are shed or expire in the mesh; I read their
drop counts, and traced them no further.

## Lasting conditions

Trials of 165 s with sudden faults had passed a controller that readmitted a hopeless path for ever and leaked budget across replacements and splits. So the swarm
draws those kinds too. To keep 2,000 seeds affordable, only plants of up to 8 devices run long enough to fill windows: a seed costs 2.7 s, up from 1.65.
A single split or replacement found nothing in 200 seeds. With up to six or eight running, 600 seeds found `shared_window` twice, `window` twice and `relapsing` three times
in the old status rules. On the new ones:

| found by | fault | outcome |
|---|---|---|
| 3 of 1,700 seeds | `unfenced`: a valve restarted while each side of a partition had a controller, and obeyed the earlier one | the fence is in flash |
| 1 | `shared_window`: a holder that was on trial when the gateways split was admitted afterwards, and its successor charged it nothing | fixed in the controller |
| 1 | `silent`: one miss just before a total loss put off its mark by 70 ms | fixed |
| 1 | `stuck`: gateways that all lost their disks never learnt of replaced hardware | the swarm's fault: `apply` also rewrites their folders |
| 1 | `stale_cause` for a flow that was closed while its controller was down | the check's fault; closed flows are left out |
| 1 | `history_unanswered`: 160,000 rows took 7 s, and the run ended after 5 | the check's fault; a question still open gets 100 ms more for each 5,000 rows |

## Late returns under the backbone

With the backbone, 51 of 2,016 seeds had a late or stuck flow. I replayed 43 and traced single readings. The first guess, that spare readings never contend, was right but not all.

| cause | cure |
|---|---|
| a spare reading never contended, and one too long for its appointment never left | it contends when its node has not lately done so. Of the 43, 18 still failed |
| a reading waited for an appointment whose frame had no room for it | that counts as a cycle's wait more |
| a parent just over half busy made the forecast of a 30 ms flow jump | the wait grows with the parent's load |
| a light spare flow was shed for 16 s at a time, for a hopeless spare flow's lateness | it gives way only to promises |
| `silent`, twice in 700 seeds: a heartbeat seemed to rule out 2 s of total loss at 500 ms, though the first loss came later than the last news | that loss's latest time counts too |

**The kind is not gone.** As the mesh changed, 4 of 360, 10 of 600 and 7 of 400 seeds failed. What is left has no common cause that I found: a 30 ms flow that has a longer path after the faults, since
the tree is chosen by price and not by deadline; valves on marginal paths; a flow beside a heavy valve's receipts; the baselines in an overloaded plant; and shedding that outlasts the faults.
