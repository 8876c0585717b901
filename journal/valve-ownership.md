# A majority of the gateways grants each valve

## The problem

Nobody owned the fact "who has this valve". Each controller inferred it from claims, [bids](bids.md), checkpoints, the valve's serials and six timers. A minority could take a valve, and a term was used before any disk had it.
[Rounds, ranks and vouching](fencing.md) repaired that afterwards, and three holes stayed open: [a reopened valve](bugs/reopened-valve-keeps-its-old-term.md), [a controller of 0.3.0](bugs/old-controller-wins-without-restart.md) and [a standby that was split off](bugs/split-off-standby-ousts-primary.md).

It was also slow. A standby waited for the holder's claims to lapse even after a clean exit, and `send --take-over` ousted the holder up to a second before it had heard of a way to the valve. It often ended before its first claim, and then nobody took the valve for 2.5 s.
With default settings, models who tried it saw valves fail safe in 7 of 10 kills, 6 of 8 planned stops and 8 of 14 `send --take-over`.

## The design

Each controller tells every gateway its *stance* on each valve: it waits, asks for a term, ousts, holds or offers. Each gateway tells every controller who owns the valve there, as soon as that changes. `OwnerBook` is the gateway's side, and `Charge` the controller's.

- **A gateway votes** for a term that is above all that it knows, if no running controller holds the valve or has its vote. A holder does not stand in the way of one that ousts it, nor does one that offers. A controller runs while its link is up and it has been heard within 600 ms.
- **A controller wins** once a majority has synced its votes. Two majorities share a gateway, so no term is granted twice, and a later one is higher. The valve's rule is that serials rise.
- **Keeping needs no majority.** The charge ends on news of a later term, or when a majority is heard and can't rule one out.
- **Only the highest term is on disk,** in one note. It is refilled with the checkpoints, and a gateway that has not caught up on those does not vote. Holders say again what they hold on each new link.

| risk | what is done |
|---|---|
| Two controllers split the vote | The higher instance withdraws, and the other asks for the next term. A vote ends with its request, link or silence |
| A vote that only a minority cast | It stays in that gateway's highest term, and harms no holder that hears enough others. Otherwise the holder takes the valve again |
| A valve that is opened for each command | Its holder asks for its old term again, which a majority grants only if it knows of no later one. So no serial jumps, and the valve's flash is not written |
| Earlier releases' terms, and the loss of every disk | A new term is above every serial that a checkpoint, a gateway or the valve shows. A serial is now 28 bits of term and 36 of count, so any old one reads as a term and a count |
| A valve whose flash was restored | After a restart it obeys only a command whose term has just been confirmed, by gateways that meet every majority. That takes two of four, where it took all four or a new takeover |
| Slow disks | A takeover waits for one or two syncs. A holder that exits in order commands meanwhile, for up to 0.5 s |

## Options

| option | verdict |
|---|---|
| A longer watchdog alone | The valve would still go without commands for a second at each planned stop, and the three holes would stay |
| A lease that stops commands when it runs out | Three dead gateways of six would stop every valve |
| Votes inside the checkpoints, which already have a journal and a refill | Not built. A minority's vote would raise that gateway's checkpoint above the holder's, whose later ones it would then confirm and drop |
| A new grant when a term's count runs out | Not built. With 28 bits that is monthly for a valve at 10 ms. With 36 it is every 21 years, and the holder simply takes the valve again |
| A gateway that has lost its disk votes with a large jump | Not built. It would let a new controller start while one disk of three is new and another gateway is off, but only probably be right |
| **Gateways vote, and tell who owns** | **Kept** |

## What each part gains

These are gaps between two commands at a valve of 250 ms, live, over 50 of each, played by a model who had not written the code (`tools/check_handovers.py`; [the whole trial](handover-trial.md)). The release failed safe 174 times in that check, and this design never.

| upset | longest gap | what makes it so |
|---|---|---|
| kill | 0.50 s, median 0.25 s | a closed link vacates the valve at once. This row is from 50 kills alone, played by the author: in a mixed run, the check can charge a kill with the gap of a freeze that follows |
| freeze | 1.05 s | the 600 ms of silence, as before. Only here does the longer default watchdog matter |
| planned stop | 0.49 s | closing vacates the valve at once, and `finish` commands until the standby has won |
| `take_over` | 0.46 s | the ouster asks only once it has a way to the valve |
| `send --take-over` and back | 0.30 s | the same, and the ousted controller asks as soon as `send` closes |

That tester also played 800 overlapping faults on plants of two to five gateways: splits, kills, freezes, lost, old and slow disks, old `.boot` files and crossed takeovers. In 470 tenures, no valve obeyed an earlier controller after a later one.

Of the swarm's seeds 1 to 300, none broke a promise, `unfenced` or `shared_window`. Six left a flow out after the faults, against eleven at 779c9f2a. That run had the other fixes of the same day, and lacked the last rule of the next section.

## Wires that are cut for good

An untraced lead said that a valve got nothing for up to 13 s with some wires cut. `Splits.AValveIsSoonCommandedWhicheverWiresAreCutIfAControllerKeepsAMajority` cuts the links of two controllers to three gateways in all 47 ways that leave one a majority.
Three cases took 2.3 to 2.5 s: the holder kept one gateway, which had no way to the valve, and the standby waited 2 s for it to learn of one. It no longer waits if a majority has lost the holder, and every case is under 1.5 s. The cases that first showed it were not kept, so this may not be their cause.

## While a gateway is away

[The check from outside](cost-of-the-wrong-answers.md) found takeovers of 1.04 to 3.3 s, and a `take_over` that lapsed. Each was for a valve that no gateway had a way to. The rule below, that a controller with no way leaves a valve to a holder
that may be beyond a split, also held it back when that holder had no way either. But a holder says so in each claim. Now one whose last claim said so is not waited for, and `take_over` may oust it.

If the holder and the gateway go within 0.4 s of each other, no such claim comes. The standby then sees exactly what it sees in a split, so that case is in the fault model.
A link that closes, where a split would only go silent, could tell a kill from a split. That was not built: a machine that loses power closes nothing.

The check's one case of a holder that lost a valve as its gateway returned did not come again on the same four seeds, or in `ItsValveKeepsItsController`. It was not explained.
Those runs did show two faults of the checker. A standby now has the valve before a slow host has noted the kill, which read as a wait of 44 s; the wait now counts from just before the kill.
And a command that waited for the votes of a `take_over` was put down to its controller's earlier tenure.

## Wrong guesses

- **"A majority is reason enough to take a valve."** A controller with a majority but no way to the valve took it from a holder that was moving it beyond a split, and ousted that one at the heal, with gaps of 1.0 to 1.4 s. Now a controller with no way takes another's valve only while it hears every gateway.
- **"A quick handover only gains."** The new holder's opening moved the gateway's window of serials, and the old holder's last receipt was then dropped as forged. Its command ended `unknown`, and the successor went on from an older value. The tester saw that in 1 of 95 sends. The window now keeps the term before for receipts, as it did for heartbeats.
- **Turns for all who wait.** To let primaries ask before standbys made every takeover beside a second standby 40 ms slower. Now only the controller that was last ousted gets a lead.

## When every disk is lost

The swarm's seeds 2247 and 61794 failed `serial_reused` at 0c33504d. They were 2 of 454 small trials in which a valve restarts. In both, all stores were replaced while the controller and the valve restarted.
The new controller then wins term 1 before the valve has shown its serial. A valve that had run on would refuse those serials, and so cause a higher term. One that has restarted has only its fence, the term's first command, and obeys them.
No row with the old serials is left, so history was right. But a story shows worse: if the old controller was only paused, and returns while its serials are still the higher, the valve obeys it. It did on 10 of 10 seeds.

| option | verdict |
|---|---|
| A controller that knows no term holds its commands until the valve has reported | On paper. It delays every plant's first start, and does not help if the disks are copies that have an earlier term |
| Gateways that record a loss raise every valve's term | On paper. A holder that has run on would lose its valves and have to take them again |
| **A controller whose flow's past is unknown adds a random leap of up to 4,095 to its term** (kept) | Terms need only differ, since the valve refuses a lower one and shows its own. The budgets already kept that fact |

The story now passes on those 10 seeds, and so do both of the swarm's. Of 72 small trials, 67 gave the same report as before, and the other 5 all lose two disks.
A second reader, a model, worked out that a doubt which lasts could use up all terms in 131,000 takings. So leaps stop at half of them.

The leap lands on the old term once in 4,096 times. Disks that are all rolled back in place record no loss, and so cause no leap. Both are in the fault model.

## What it costs

- Without a majority of whole gateways, no new controller can command. A valve in the cell of a minority has no controller during a split, unless its holder is on that side. Before, a standby there took it.
- A valve whose flash takes 1.5 s to sync goes 3 s without a command at each change of holder, since the old term ends as the fence is written.
- The product's source grew by about 500 lines, with the last confirmed value and the handover. The bids, rounds, ranks, the valve's `refuse_term` and the controller's guesses about a valve's restart are gone.

## The fence stays in flash

A further step was weighed, and not built: to seal each command for the valve's present life, which would replace the fence in flash and the mark on unconfirmed commands.
Most of what it was to delete went with the majority alone: `may_have_restarted_`, `has_lost_sight`, `is_cut_off` and the valve's life in the controller. What is left is the fence's own code, about 150 lines.
In its place, controllers would need to learn and confirm each life, and gateways to seal with it. Every restart of a valve would then cost a round trip to its controller before the first command. `read_fence` and `write_fence` are in the released interface, so they would stay as stubs.
It would remove the wait for a slow flash, so [the first Modbus write](bugs/modbus-first-write-lost-on-a-slow-flash.md) stays open.

## A controller that dies with two gateways

If the controller and two gateways go together, the others can't tell a death from a split, and send their devices away on trial. The plan was that gateways in a majority should never do so.
That was built, and failed `Replication.AnyTwoThatReachTheControllerKeepDelivering`: a controller that lives on with a minority keeps its valves, and would lose every device of the majority for as long as the split lasted.
So a majority's trial lasts 5 s in place of 15, which is the time that a cell with another way needs to take it. The loss is narrowed to that, and not removed.
